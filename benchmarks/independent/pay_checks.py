"""Checks pay against what each simulated worker really did, and gains against PEFT."""

from collections import Counter, defaultdict

import numpy as np
import peft
import torch
import transformers

from benchmarks.independent import wire
from benchmarks.independent.behaviors import BEHAVIORS, COPY, FORGED, HONEST, MIXED, NOISE, REFUSED

GAIN_TOLERANCE = 0.02  # of the reference's gain; the pooled gradient is rounded to int16
PARTIAL_PAY_FACTOR = 0.9


def check_pay(history):
    check = history.check_promise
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
        elif category == FORGED:
            check("P6", not update["weight"], "a key that always cheats has no weight", update)
        elif category == HONEST and update["reveal"]:
            amount = update["reward"] + update["deferred_reward"]
            check("P6", amount > 0, "an honest update has a reward or a claim", behavior, update)
    for number, record in history.records.items():
        for audit in record["body"]["audits"]:
            subject = audit["target"][0], audit["target"][1][0]
            check(
                "P6",
                audit["is_passed"] != (subject in history.untrained_updates),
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
                    not transfer["vested"] and not transfer["released"],
                    "no pay vests without training",
                    behavior,
                    transfer,
                )


def load_peft_model(history, job_number):
    spec = history.jobs[job_number]["model"]
    config = peft.LoraConfig(
        r=spec["rank"], lora_alpha=spec["alpha"], target_modules=spec["target_modules"]
    )
    base = transformers.AutoModelForCausalLM.from_pretrained(
        history.directory / f"base-{job_number}", dtype=torch.float32
    )
    return peft.get_peft_model(base, config).eval()


def check_gains(history):
    check = history.check_promise
    models = {number: load_peft_model(history, number) for number in history.jobs}
    for number, record in history.records.items():
        opening, spec = record["body"]["opening"], history.get_job(number)["model"]
        if not (accepted := [item for item in record["body"]["updates"] if item["weight"]]):
            continue
        model = models[opening["job_number"]]
        parameters = {name.replace(".default", ""): item for name, item in model.named_parameters()}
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
            values = wire.decode_update(spec, history.read_blob(update["reveal"]))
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


def check_credits(history):
    for record in history.records.values():
        credited = [item for item in record["body"]["updates"] if item["credit"]]
        pending = [item for item in credited if not item["deferral_reason"]]
        check_rewards(history, pending, record["body"]["opening"])
        check_deferred_rewards(history, credited, pending, record["body"]["opening"])


def bound_paid_credit(update, full_credits, size):
    """Return the least and the most credit that `update` is paid for, beside `full_credits`."""
    share = update["commit"]["body"]["sequence_count"] / size
    if share >= 1:
        return update["credit"], update["credit"]
    least, most = (
        min(update["credit"] / share, PARTIAL_PAY_FACTOR * share * credit)
        for credit in (min(full_credits), max(full_credits))
    )
    return least - 1, max(1, most)


def check_deferred_rewards(history, credited, pending, opening):
    """A claim has the pay rate that its round would have had with all claims, or a higher one."""
    check, size = history.check_promise, opening["procedure"]["shard_sequence_count"]
    full = [item for item in pending if item["commit"]["body"]["sequence_count"] == size]
    for update in credited:
        is_deferred = bool(update["deferral_reason"])
        unused_amount = update["reward" if is_deferred else "deferred_reward"]
        check("P6", not unused_amount, "a reward is pending or deferred, not both", update)
        if is_deferred and full:
            full_credits = [item["credit"] for item in full]
            best = max(full, key=lambda item: item["credit"])
            least, most = bound_paid_credit(update, full_credits, size)
            maximum = (best["reward"] + 1) * most / best["credit"]
            total = sum(bound_paid_credit(item, full_credits, size)[1] for item in credited)
            share = sum(bound_paid_credit(item, full_credits, size)[0] for item in pending) / total
            minimum = share * best["reward"] * least / best["credit"] - 1
            is_bounded = minimum <= update["deferred_reward"] <= maximum
            check("P6", is_bounded, "a claim follows the credit", (minimum, maximum), update)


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
    """Return the counts, amounts, and zero or deferral reasons of each behavior."""
    rows = defaultdict(Counter)
    for (_, key), update in history.results.items():
        row = rows[history.behaviors[key]]
        row.update(commit_count=1, sequence_count=update["commit"]["body"]["sequence_count"])
        row.update(reward=update["reward"], deferred=update["deferred_reward"], vested=0)
        row.update(weighted_count=int(update["weight"] > 0))
        row[update["zero_reason"] or update["deferral_reason"] or "paid_count"] += 1
    for record in history.records.values():
        for transfer in record["body"]["transfers"]:
            rows[history.behaviors[transfer["key"]]].update(
                {name: transfer[name] for name in ("vested", "forfeited", "released")}
            )
        for result in record["body"]["validators"]:
            name = "dishonest-validator" if result["key"] in history.dishonest_keys else "validator"
            rows[name].update(round_count=1, vested=result["reward"], slashed=result["slashed"])
            rows[name]["conviction_count"] += bool(result["conviction"])
    return {name: dict(row) for name, row in sorted(rows.items())}


CHECKS = (check_pay, check_gains, check_credits)
