"""Checks pay against what each simulated worker really did, and gains against PEFT."""

import statistics
from collections import Counter, defaultdict

import numpy as np
import peft
import torch
import transformers

from benchmarks.independent import wire
from benchmarks.independent.behaviors import BEHAVIORS, COPY, FORGED, HONEST, MIXED, NOISE, REFUSED

GAIN_TOLERANCE = 0.02  # of the reference's gain; the pooled gradient is rounded to int16
PARTIAL_PAY_PERCENT = 90
MIN_MEDIAN_KEY_COUNT = 3
FLOOD_SUSPECT_PERCENT, MIN_SUSPECT_PERCENT = 25, 1
MIN_FLOOD_KEY_COUNT, MIN_FLOOD_FAILURE_COUNT = 33, 4
MAX_SUSPECT_ROUND_COUNT = 4  # in `round_reward`; larger suspect claims allow MIN_SUSPECT_PERCENT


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


def is_suspect(update):
    """Return whether `update` is an unvetted key's failed test."""
    has_passed = update["deferral_reason"] in (None, "untested", "accused_row", "disputed")
    return update["standing"] == "unvetted" and not has_passed


def list_paid_credits(body):
    """Return each update's credit. A partial shard gets its share of a typical full one's."""
    procedure, updates = body["opening"]["procedure"], body["updates"]
    size = procedure["shard_sequence_count"]
    counts = [item["commit"]["body"]["sequence_count"] for item in updates]
    full = [
        item
        for item, count in zip(updates, counts, strict=True)
        if item["credit"] and count >= size and not item["deferral_reason"]
    ]
    if procedure["mode"] == "open":
        return [item["credit"] for item in updates]
    if not full:
        typical = body["challenge"]["rules"]["reference_credit"]
    elif references := [item["credit"] for item in full if item["standing"] == "reference"]:
        typical = int(statistics.median(references))
    else:
        vetted = [item for item in full if item["standing"] != "unvetted"]
        trusted = vetted if len(vetted) >= MIN_MEDIAN_KEY_COUNT else full
        typical = statistics.median_low(item["credit"] for item in trusted)

    def pay_part(credit, count):
        return min(PARTIAL_PAY_PERCENT * typical * count // (100 * size), credit * size // count)

    return [
        max(1, pay_part(item["credit"], count))
        if item["credit"] and count < size
        else item["credit"]
        for item, count in zip(updates, counts, strict=True)
    ]


def find_full_credit(body):
    """Return the credit of `full_reward_worker_count` typical updates."""
    rules = body["challenge"]["rules"]
    paid = [
        item
        for item in body["updates"]
        if item["credit"]
        and not item["deferral_reason"]
        and item["commit"]["body"]["sequence_count"] >= rules["reference_sequence_count"]
    ]
    full_credit, averaged = rules["full_reward_credit"], rules["reference_credit"]
    references = [item["credit"] for item in paid if item["standing"] == "reference"]
    if references and averaged:
        low, high = sorted((statistics.median_high(references), averaged))
        typical = min(high, max(low, statistics.median_high(item["credit"] for item in paid)))
        full_credit = full_credit // averaged * typical
    return max(1, full_credit)


def price_updates(body, excluded_keys=()):
    """Return each update's amount. All have one rate, unless suspect ones exceed their limit.

    The check's pools have no `total_budget`.
    """
    opening, updates = body["opening"], body["updates"]
    budget = opening["parameters"]["round_reward"]
    budget -= budget * opening["parameters"]["validator_percent"] // 100
    full_credit = find_full_credit(body)
    rows = [
        (is_suspect(update), 0 if update["commit"]["key"] in excluded_keys else credit)
        for update, credit in zip(updates, list_paid_credits(body), strict=True)
    ]
    totals = [sum(credit for group, credit in rows if group == item) for item in (False, True)]
    other_amount = sum(budget * credit // full_credit for group, credit in rows if not group)
    limit = max(budget * opening["max_suspect_percent"] // 100, budget - other_amount)
    shares = [(budget, sum(totals))] * 2
    if budget * totals[True] > limit * sum(totals):
        shares = [(budget - limit, totals[False]), (limit, totals[True])]
    return [
        min(budget * credit // full_credit, shares[group][0] * credit // max(1, shares[group][1]))
        for group, credit in rows
    ]


def check_suspect_limits(history):
    """Allow a `max_suspect_percent` below 100 only in a flood of suspect claims."""
    suspect_keys, suspect_amount, failure_count = set(), 0, 0
    for number, record in history.records.items():
        body, opening = record["body"], record["body"]["opening"]
        percents = [100]
        if len(suspect_keys) >= MIN_FLOOD_KEY_COUNT and failure_count >= MIN_FLOOD_FAILURE_COUNT:
            percents.append(FLOOD_SUSPECT_PERCENT)
        max_amount = MAX_SUSPECT_ROUND_COUNT * opening["parameters"]["round_reward"]
        if failure_count and suspect_amount >= max_amount:
            percents += [FLOOD_SUSPECT_PERCENT, MIN_SUSPECT_PERCENT]
        percent, description = opening["max_suspect_percent"], "only a flood limits suspect claims"
        history.check_promise("P6", percent in percents, description, number, percent)
        for update in filter(is_suspect, body["updates"]):
            suspect_keys.add(update["commit"]["key"])
            suspect_amount += update["deferred_reward"]
        failed_keys = [item["target"][1][0] for item in body["audits"] if not item["is_passed"]]
        ended_keys = [*failed_keys, *body["refund_inputs"]["expired_keys"]]
        failure_count += len(suspect_keys.intersection(ended_keys))


def check_credits(history):
    for number, record in history.records.items():
        updates = record["body"]["updates"]
        for update, amount in zip(updates, price_updates(record["body"]), strict=True):
            expected = (0, amount) if update["deferral_reason"] else (amount, 0)
            is_exact = (update["reward"], update["deferred_reward"]) == expected
            description = "a reward or claim follows the credit"
            history.check_promise("P6", is_exact, description, number, expected, update)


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


CHECKS = (check_pay, check_gains, check_suspect_limits, check_credits)
