"""Decides from a round's record which credited updates must have no weight."""

from collections import namedtuple
from math import isqrt
from statistics import median_high, median_low

BASELINE_DIVERGENCE_PERCENT = 175
NOISE_GAIN_PERCENT = 45
NORM_LIMIT_PERCENT = 125

Measurement = namedtuple("Measurement", "norm gain divergence excess spread")
MergeLimits = namedtuple("MergeLimits", "max_divergence min_excess noise_gain")


def list_references(body):
    keys = body["opening"]["parameters"]["reference_workers"]
    updates = body["updates"]
    return [item for item in updates if item["commit"]["key"] in keys and item["measurement"]]


def get_sequence_count(update):
    return update["commit"]["body"]["sequence_count"]


def choose_excess_limit(rows, row_count, held_out_count):
    """Return the shard test's limit for the reference `rows`, or None if they are near chance."""
    excess = median_low(row.excess for row in rows)
    spread = sum(row.spread for row in rows) // len(rows)
    error = isqrt(spread**2 // row_count + spread**2 // held_out_count)
    limit = min(excess // 2, excess - 4 * error)
    if 4 * excess > max(3 * spread, 14 * error):
        return max(limit, excess // 3)
    return limit if limit > error else None


def compute_merge_limits(body, spec):
    """Return the limits that the round's baseline sets, or None if every credit has a weight."""
    rules = body["challenge"]["rules"]
    samples = [
        (Measurement(*item["measurement"]), get_sequence_count(item))
        for item in list_references(body)
        if not item["has_false_row"]
        and 0 < item["measurement"][0] <= rules["max_update_norm"]
        and 4 * get_sequence_count(item) >= 3 * rules["reference_sequence_count"]
    ]
    if not samples or body["opening"]["procedure"]["mode"] == "open":
        return None
    row_count = median_high(count for _, count in samples)
    rows = [row for row, count in samples if count >= row_count]
    divergence = median_high(row.divergence for row in rows) * BASELINE_DIVERGENCE_PERCENT // 100
    min_excess = rules["min_excess"]
    if min_excess is None:
        held_out_count = rules["gradient_batch_count"] * spec["batch_sequence_count"]
        min_excess = choose_excess_limit(rows, row_count, held_out_count)
    lowest_gain = min(row.gain + min(0, row.excess) for row, _ in samples)
    noise_gain = lowest_gain * NOISE_GAIN_PERCENT // 100
    return MergeLimits(max(rules["max_divergence"], divergence), min_excess, noise_gain)


def passes_shard_test(update, rules, min_excess):
    """Return whether `update` has `min_excess`, scaled to its size and its sequence count."""
    if min_excess is None:
        return True
    actual, count = Measurement(*update["measurement"]), get_sequence_count(update)
    typical_count = rules["reference_sequence_count"]
    squared_limit = max(
        (min_excess * (actual.norm * NORM_LIMIT_PERCENT // 100) // rules["max_update_norm"]) ** 2,
        min_excess**2 * actual.divergence // rules["max_divergence"],
    )
    limit = isqrt(squared_limit * typical_count // min(typical_count, count))
    limit = max(limit, min_excess * 3 // 4)
    return actual.excess >= limit * typical_count // max(typical_count, count)


def find_unmergeable_keys(body, spec):
    """Return the keys whose credited updates are outside the limits and have no in-round replay."""
    if not (limits := compute_merge_limits(body, spec)):
        return set()
    replayed_keys = {
        audit["target"][1][0]
        for audit in body["audits"]
        if audit["is_passed"] and audit["target"][0] == body["opening"]["round_number"]
    }

    def is_mergeable(update):
        actual = Measurement(*update["measurement"])
        return (
            actual.divergence <= limits.max_divergence
            and max(0, actual.gain, actual.gain + actual.excess) >= limits.noise_gain
            and passes_shard_test(update, body["challenge"]["rules"], limits.min_excess)
        )

    credited = (update for update in body["updates"] if update["credit"])
    return {item["commit"]["key"] for item in credited if not is_mergeable(item)} - replayed_keys
