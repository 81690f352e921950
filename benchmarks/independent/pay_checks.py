"""Checks pay against what each simulated worker really did, and gains against PEFT."""

from collections import Counter, defaultdict

import numpy as np
import peft
import torch
import transformers

from benchmarks.independent import wire
from benchmarks.independent.behaviors import BEHAVIORS, COPY, HONEST, MIXED, NOISE, REFUSED
from benchmarks.independent.merge_limits import (
    BASELINE_DIVERGENCE_PERCENT,
    Measurement,
    find_unmergeable_keys,
    list_references,
)

GAIN_TOLERANCE = 0.02  # of the reference's gain; the pooled gradient is rounded to int16
PARTIAL_PAY_FACTOR = 0.9
BASELINE_DIVERGENCE_MARGIN = 0.05e9


def check_pay(history):
    check = history.check_promise
    untrained = {
        (item["round_number"], item["key"])
        for item in history.events["update"]
        if not item["is_trained"]
    }
    for (number, key), update in history.results.items():
        behavior, rules = (
            history.behaviors[key],
            history.records[number]["body"]["challenge"]["rules"],
        )
        category = BEHAVIORS[behavior].category
        if category == REFUSED:
            check(
                "P1",
                not update["reveal"] or history.is_within_extension(number, key),
                "a late or mismatched reveal is not recorded",
                behavior,
                number,
            )
        elif category in (NOISE, COPY):
            promise = "P6" if category == NOISE else "P6 copies in round"
            check(
                promise,
                not update["weight"] and not update["reward"],
                "noise and copies get no weight",
                behavior,
                number,
                rules["min_excess"],
                update["measurement"],
            )
    for number, record in history.records.items():
        for audit in record["body"]["audits"]:
            subject = audit["target"][0], audit["target"][1][0]
            check(
                "P6",
                audit["is_passed"] != (subject in untrained),
                "exactly the trained updates pass audits",
                number,
                history.behaviors[subject[1]],
                audit,
            )
        for transfer in record["body"]["transfers"]:
            behavior = history.behaviors[transfer["key"]]
            if (category := BEHAVIORS[behavior].category) == HONEST:
                check(
                    "vesting",
                    not transfer["forfeited"],
                    "no honest key forfeits",
                    behavior,
                    transfer,
                )
            elif category != MIXED:
                check(
                    "P6",
                    not transfer["vested"],
                    "no pay vests without training",
                    behavior,
                    transfer,
                )


def check_gains(history):
    check, spec = history.check_promise, history.genesis["model"]
    config = peft.LoraConfig(
        r=spec["rank"], lora_alpha=spec["alpha"], target_modules=spec["target_modules"]
    )
    base = transformers.AutoModelForCausalLM.from_pretrained(
        history.directory / "base", dtype=torch.float32
    )
    model = peft.get_peft_model(base, config).eval()
    parameters = {name.replace(".default", ""): item for name, item in model.named_parameters()}
    for number, record in history.records.items():
        opening = record["body"]["opening"]
        if not (accepted := [item for item in record["body"]["updates"] if item["weight"]]):
            continue
        adapter = wire.decode_model(spec, history.read_blob(opening["model"]))
        for name, values in wire.split_vector(spec, adapter).items():
            parameters[name].data, parameters[name].grad = torch.tensor(values), None
        batches = history.list_responses(rf"/v1/rounds/{number}/batches/score.*")
        rows = {batch["batch_index"]: wire.decode_batch(batch) for batch in batches}
        tokens = torch.tensor(np.concatenate(list(rows.values()))).long()
        model(input_ids=tokens, labels=tokens).loss.backward()
        gradient = torch.cat(
            [parameters[item["name"]].grad.ravel() for item in spec["layout"]]
        ).numpy()
        for update in accepted:
            values = wire.decode_tensor(history.read_blob(update["reveal"]), "update")
            gain = -1e9 * 2.0 ** -spec["scale_exponent"] * (gradient @ values.astype(float))
            error = abs(gain - update["measurement"][1])
            check(
                "P6",
                error <= GAIN_TOLERANCE * opening["reference"]["gain"],
                "the gain is the held-out loss drop",
                number,
                gain,
                update["measurement"],
            )


def may_have_least_weight(update, reference, rules):
    """Return whether `update` is outside the limits of a baseline that only `reference` sets."""
    actual, baseline = (Measurement(*item["measurement"]) for item in (update, reference))
    ratios = [max(1, item.gain + item.excess) / max(1, item.spread) for item in (actual, baseline)]
    limit = baseline.divergence * BASELINE_DIVERGENCE_PERCENT / 100 + BASELINE_DIVERGENCE_MARGIN
    limit = min(limit * min(1, ratios[0] / ratios[1]), 2 * rules["max_divergence"])
    has_low_excess = rules["min_excess"] is None and actual.excess < baseline.excess
    return actual.divergence >= limit or has_low_excess


def check_duplicates(history):
    for number, record in history.records.items():
        groups = defaultdict(dict)
        unmergeable_keys = find_unmergeable_keys(record["body"], history.genesis["model"])
        for update in (item for item in record["body"]["updates"] if item["credit"]):
            key, weight = update["commit"]["key"], update["weight"]
            if key in unmergeable_keys:
                description = "an unreplayed update outside the limits has no weight"
                history.check_promise("P6", not weight, description, number, update)
            else:
                values = wire.decode_tensor(history.read_blob(update["reveal"]), "update")
                groups[wire.compute_digest(values.tobytes())][key] = weight
        for group in groups.values():
            is_merged_once = np.count_nonzero(list(group.values())) == 1
            history.check_promise("P6", is_merged_once, "credited values merge once", number, group)


def check_credits(history):
    check = history.check_promise
    for number, record in history.records.items():
        opening, updates = record["body"]["opening"], record["body"]["updates"]
        rules, references = record["body"]["challenge"]["rules"], list_references(record["body"])
        accepted = [item for item in updates if item["weight"]]
        weighted = [
            item
            for item in accepted
            if item["weight"] > 1
            or not any(may_have_least_weight(item, other, rules) for other in references)
        ]
        for update in weighted:
            best = max(weighted, key=lambda item: item["credit"])
            error = abs(update["weight"] - update["credit"] / best["credit"] * best["weight"])
            check("P6", error <= 1, "the weight follows the credit", number, update)
        check_rewards(history, [item for item in updates if item["credit"]], opening)


def check_rewards(history, accepted, opening):
    size = opening["procedure"]["shard_sequence_count"]
    full = [item for item in accepted if item["commit"]["body"]["sequence_count"] == size]
    full.sort(key=lambda item: item["credit"])
    for update in accepted if full else ():
        share = update["commit"]["body"]["sequence_count"] / size
        minimum = maximum = update["credit"] / share / full[-1]["credit"] * full[-1]["reward"]
        if share < 1:  # any median of the full shards is between these two
            minimum, maximum = (
                min(maximum, PARTIAL_PAY_FACTOR * share * full[index]["reward"])
                for index in (0, -1)
            )
        rounding = 1 if share == 1 else 1 / share + 2 * full[-1]["reward"] / full[-1]["credit"]
        history.check_promise(
            "P6",
            minimum - rounding <= update["reward"] <= maximum + rounding,
            "the reward follows the credit, or a partial shard's share",
            opening["round_number"],
            (minimum, update["reward"], maximum),
            history.behaviors[update["commit"]["key"]],
        )


def summarize_pay(history):
    """Return the counts, amounts and zero reasons of each behavior."""
    rows = defaultdict(Counter)
    for (_, key), update in history.results.items():
        row = rows[history.behaviors[key]]
        row.update(commit_count=1, sequence_count=update["commit"]["body"]["sequence_count"])
        row.update(
            {"reward": update["reward"], "vested": 0, update["zero_reason"] or "paid_count": 1}
        )
    for record in history.records.values():
        for transfer in record["body"]["transfers"]:
            rows[history.behaviors[transfer["key"]]].update(
                vested=transfer["vested"], forfeited=transfer["forfeited"]
            )
        for result in record["body"]["validators"]:
            name = "dishonest-validator" if result["key"] in history.dishonest_keys else "validator"
            rows[name].update(round_count=1, vested=result["reward"], slashed=result["slashed"])
            rows[name]["conviction_count"] += bool(result["conviction"])
    return {name: dict(row) for name, row in sorted(rows.items())}


CHECKS = (check_pay, check_gains, check_duplicates, check_credits)
