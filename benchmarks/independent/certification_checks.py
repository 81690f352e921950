"""Derives standings, fallbacks and weights from docs/protocol.md, and compares the records."""

import math
from collections import defaultdict

from benchmarks.independent import wire

MAX_WEIGHT = 1023
MAX_WEIGHTED_CREDIT_RATIO = 1.25  # to the reference's credit
NORM_LIMIT_PERCENT = 125
MIN_CONFIRMED_SHARE = 0.4
FAILURE_EXTRA_LEAD = 3
COLLUDING_SHARE, PAUSED_SHARE = 0.15, 0.05
REPRODUCED, CONTRADICTED = ("passed", "confirmed"), ("disputed", "refuted")


def plan_sample(opening):
    """Return the number of keys in a full sample, and the number of auditors of each."""
    validator_count = len(opening["validators"])
    colluder_count = int(validator_count * COLLUDING_SHARE)
    auditor_count = min(4, max(2, colluder_count + 1))
    honest_share = 1 - colluder_count / validator_count - PAUSED_SHARE
    size = opening["parameters"]["certification_size"]
    return math.ceil(size / honest_share**auditor_count), auditor_count


def count_vote_auditors(opening):
    """Return the first auditors of a vote on an update of its own round."""
    lead = opening["parameters"]["first_audit_size"] + FAILURE_EXTRA_LEAD
    return min(lead, len(opening["validators"]) // 2 + 1)


def list_early_reservations(history):
    """Return each (round, key) whose slot a client saw before the draw, so before the cutoff."""
    early_until_s = defaultdict(float)
    for event in history.list_successes("/v1/status"):
        status = event["response"]
        if status["now_ms"] < status["draw_deadline_ms"] and not status["extension_ms"]:
            number = status["round_number"]
            early_until_s[number] = max(early_until_s[number], event["start_s"])
    return {
        (number, event["message"]["key"])
        for event in history.list_successes("/v1/reservations")
        if event["response"]["body"]["shard_seed"]
        and event["end_s"] < early_until_s[number := event["message"]["body"]["round_number"]]
    }


def check_standings(history):
    vetted_keys, early = set(), list_early_reservations(history)
    withholdings = {}  # by key: whether it has been vetted since then; others may be forgotten
    for number, record in history.records.items():
        body, opening = record["body"], record["body"]["opening"]
        standings = dict(body["idle_slots"])
        standings |= {item["commit"]["key"]: item["standing"] for item in body["updates"]}
        vetted_keys.update(body["vetted_keys"])  # the check's operator vets only between rounds
        for key, standing in standings.items():
            if key in opening["parameters"]["reference_workers"]:
                expected = ["reference"]
            elif key not in vetted_keys:
                expected = ["unvetted"]
            elif withholdings.get(key):
                expected = ["undelivered"]
            else:
                expected = ["eligible"] if (number, key) in early else ["eligible", "late"]
                expected += ["undelivered"] * (key in withholdings)
            description = "a standing follows from audits and deliveries"
            history.check_promise(
                "certification", standing in expected, description, number, key, standing, expected
            )
        withholdings |= {key: key in vetted_keys for key in standings}
        for update in (item for item in body["updates"] if item["reveal"]):
            del withholdings[update["commit"]["key"]]
        for audit in sorted(body["audits"], key=lambda item: not item["is_passed"]):
            key, _, sequence_count = audit["target"][1]
            if not audit["is_passed"]:
                vetted_keys.discard(key)
                withholdings.pop(key, None)
            elif sequence_count >= opening["procedure"]["shard_sequence_count"]:
                vetted_keys.add(key)


def check_verdicts(history):
    """Compare each replay's verdict with its signed answers, and with what the worker did."""
    check = history.check_promise
    for (number, key), update in history.results.items():
        body, verdict = history.records[number]["body"], update["replay"]
        votes = [
            "passed" if audit["is_passed"] else "failed"
            for audit in body["audits"]
            if (audit["target"][0], audit["target"][1][0]) == (number, key)
        ]
        has_vote = votes == [verdict] * (verdict in ("passed", "failed"))
        check("certification", has_vote, "a vote's verdict is its audit's", number, votes, update)
        evidence = body["evidence"]
        samples = [item for item in evidence["samples"] if item["worker"] == key]
        first_draws = [item for item in evidence["confirmed_votes"] if item["shard"][0] == key]
        auditors = {
            report["key"]
            for item in samples + first_draws
            for report in item["reports"]
            if report["key"] in body["opening"]["validators"]
            and wire.is_signed_by(report["key"], "report/2", history.pool_id, report)
        }
        is_trained = (number, key) not in history.untrained_updates
        if verdict == "confirmed":
            is_signed = 2 * len(auditors) > plan_sample(body["opening"])[1]
            if first_draws:
                is_signed = 3 * len(auditors) >= 2 * count_vote_auditors(body["opening"])
                is_signed &= update["standing"] != "unvetted"
            check("certification", is_signed, "most auditors sign a confirmation", number, update)
        if verdict in CONTRADICTED and is_trained:
            is_accused = bool(auditors & history.dishonest_keys)
            check("certification", is_accused, "only a liar accuses a trained update", update)
        if not is_trained and update["reveal"] and auditors - history.dishonest_keys:
            is_detected = verdict in CONTRADICTED
            check("certification", is_detected, "an honest auditor detects a false update", update)
    for number, record in history.records.items():
        opening = record["body"]["opening"]
        excluded_keys = {opening["validators"][index] for index in opening["excluded_auditors"]}
        is_fair = excluded_keys <= history.dishonest_keys
        check("validators", is_fair, "no honest auditor is excluded", number, excluded_keys)


def check_fallbacks(history):
    """A round with an unreplayed eligible update falls back exactly for a documented cause."""
    disputes, fallback_count = {}, 0  # the verdict by (round, key), until its audit
    for number, record in history.records.items():
        body, reason = record["body"], record["header"]["fallback_reason"]
        verdicts = {(number, item["commit"]["key"]): item["replay"] for item in body["updates"]}
        audits = {(i["target"][0], i["target"][1][0]): i["is_passed"] for i in body["audits"]}
        if number - 1 in history.lost_rounds:
            fallback_count = body["opening"]["parameters"]["fallback_rounds"]
        refutations = [subject for subject, verdict in disputes.items() if verdict == "refuted"]
        min_count = MIN_CONFIRMED_SHARE * plan_sample(body["opening"])[0]
        must_fall_back = (
            fallback_count > 0
            or "refuted" in verdicts.values()
            or list(verdicts.values()).count("confirmed") < min_count
            or not all(map(audits.get, refutations))
        )
        description = "a round falls back exactly for a documented cause"
        if reason:  # a refuted sample's audit may have passed only after the commits closed
            is_expected = must_fall_back or bool(refutations)
            history.check_promise("certification", is_expected, description, number, reason)
        elif any(map(is_unreplayed_and_eligible, body["updates"])):
            history.check_promise("certification", not must_fall_back, description, number)
        disputes |= {subject: item for subject, item in verdicts.items() if item in CONTRADICTED}
        failed_keys = {key for (_, key), is_passed in audits.items() if not is_passed}
        fallback_count -= any(update["reveal"] for update in body["updates"])
        if any(key in failed_keys for _, key in disputes):
            fallback_count = body["opening"]["parameters"]["fallback_rounds"]
        disputes = {
            subject: verdict
            for subject, verdict in disputes.items()
            if subject not in audits and subject[1] not in failed_keys
        }


def is_unreplayed_and_eligible(update):
    return update["standing"] == "eligible" and update["reveal"] and not update["replay"]


def passes_shard_test(update, rules, min_excess):
    """Return whether `update` has `min_excess`, scaled to its size and its sequence count."""
    if min_excess is None:
        return True
    norm, _, divergence, excess, _ = update["measurement"]
    count = update["commit"]["body"]["sequence_count"]
    typical_count = rules["reference_sequence_count"]
    squared_limit = max(
        (min_excess * (norm * NORM_LIMIT_PERCENT // 100) // rules["max_update_norm"]) ** 2,
        min_excess**2 * divergence // rules["max_divergence"],
    )
    limit = math.isqrt(squared_limit * typical_count // min(typical_count, count))
    return excess >= max(limit, min_excess * 3 // 4) * typical_count // max(typical_count, count)


def is_mergeable_without_replays(record, update):
    """Open training merges what passes the tests, and a reference update that fails them."""
    rules, limits = record["body"]["challenge"]["rules"], record["header"]["reference_limits"]
    is_diverged = update["measurement"][2] > rules["max_divergence"]
    if is_diverged or not passes_shard_test(update, rules, rules["min_excess"]):
        return update["standing"] == "reference"
    is_untested = rules["min_excess"] is None and limits
    return not is_untested or passes_shard_test(update, rules, limits["min_weighted_excess"])


def is_mergeable(record, update):
    """Return whether the round must give weight to the credited `update` if it has a gain."""
    if record["body"]["opening"]["procedure"]["mode"] == "open":
        return is_mergeable_without_replays(record, update)
    rules = record["body"]["challenge"]["rules"]
    is_certified = not record["header"]["fallback_reason"]
    if update["commit"]["body"]["sequence_count"] < rules["shard_sequence_count"]:
        is_certified &= not rules.get("requires_partial_shard_replay")
    return (
        update["standing"] == "reference"
        or update["replay"] in REPRODUCED
        or (is_certified and is_unreplayed_and_eligible(update))
    )


def check_weights(history):
    check = history.check_promise
    for (number, _), update in history.results.items():
        record = history.records[number]
        rules = record["body"]["challenge"]["rules"]
        if not (update["credit"] and is_mergeable(record, update)):
            description = "only reference, reproduced and certified updates have weight"
            check("certification", not update["weight"], description, number, update)
            continue
        gain, margin = update["measurement"][1], rules["gain_margin"]
        gain = max(0, gain) if abs(gain) >= margin else (gain + margin) ** 2 / (4 * margin)
        share = update["commit"]["body"]["sequence_count"] / rules["reference_sequence_count"]
        limit = MAX_WEIGHTED_CREDIT_RATIO * max(1, rules["reference_credit"])
        if record["body"]["opening"]["procedure"]["mode"] == "open":
            limit = rules["max_credit"]
        share, capped_gain = min(1, share), min(gain, limit)
        deduction = min(capped_gain, margin) * (1 - share) / 2  # of a partial shard
        expected = MAX_WEIGHT * share * (capped_gain - deduction) / limit
        is_weighted = bool(update["weight"]) == (gain > 0)
        check("certification", is_weighted, "a trusted update with gain has weight", number, update)
        is_proportional = expected - 1 <= update["weight"] <= expected + 1.01
        check("P6", is_proportional, "the weight follows the gain", number, expected, update)


CHECKS = (check_standings, check_verdicts, check_fallbacks, check_weights)
