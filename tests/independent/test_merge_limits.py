"""The black-box check excuses a credited update's missing weight exactly where the pool does."""

import random
from collections import Counter

import msgspec
import pytest
from hearthline.protocol.scoring.baseline import compute_baseline
from msgspec.structs import replace

from benchmarks.independent.merge_limits import find_unmergeable_keys
from hearthline.protocol.committees.records import AuditResult, AuditTarget
from hearthline.protocol.scoring.measurements import Measurement
from hearthline.protocol.scoring.rules import compute_rules
from hearthline.protocol.shards import Shard
from tests.protocol.test_scoring import (
    PARAMETERS,
    REFERENCE,
    SPEC,
    TYPICAL,
    build_opening,
    score_update,
)

REFERENCE_KEYS = ("reference-0", "reference-1", "reference-2")
REVISED_PARAMETERS = replace(PARAMETERS, reference_workers=REFERENCE_KEYS)


def draw_sample(rng):
    factor_ranges = ((0.5, 1.3), (0, 4), (0, 8), (-0.3, 1.5), (0.5, 1.5))
    values = (
        value * rng.uniform(*item) for value, item in zip(TYPICAL, factor_ranges, strict=True)
    )
    return Measurement(*map(int, values)), rng.choice([8, 32, 48, 64, 64, 64, 128])


def build_scored_body(rng, opening):
    """Return the JSON form of a round of random measurements, with the pool's own weights."""
    rules = compute_rules(SPEC, opening, 50)
    samples = {key: draw_sample(rng) for key in (*REFERENCE_KEYS, *map(str, range(47)))}
    baseline = compute_baseline(SPEC, opening, rules, [samples[key] for key in REFERENCE_KEYS])
    updates, audits = [], []
    for key, (measurement, count) in samples.items():
        audited_round = opening.round_number - rng.choice([0, 1, 1, 1])
        audits.append(AuditResult(AuditTarget(audited_round, Shard(key, "", count), b""), True))
        is_audited = audited_round == opening.round_number
        credit = score_update(measurement, count, rules, baseline=baseline, is_audited=is_audited)
        update = {"commit": {"key": key, "body": {"sequence_count": count}}, "has_false_row": False}
        updates.append(update | {"measurement": measurement} | credit._asdict())
    body = {"opening": opening, "challenge": {"rules": rules}, "updates": updates, "audits": audits}
    return msgspec.json.decode(msgspec.json.encode(body))


@pytest.mark.parametrize("reference_excess", [REFERENCE.excess, 0], ids=["shard-test", "no-test"])
def test_unmergeable_keys_are_the_credited_keys_without_weight(reference_excess):
    rng, counts = random.Random(0), Counter()
    opening = build_opening(REVISED_PARAMETERS, replace(REFERENCE, excess=reference_excess))
    for _ in range(300):
        body = build_scored_body(rng, opening)
        weights = {
            item["commit"]["key"]: item["weight"] for item in body["updates"] if item["credit"]
        }
        expected_keys = {key for key, weight in weights.items() if not weight}
        assert find_unmergeable_keys(body, msgspec.to_builtins(SPEC)) == expected_keys
        counts.update(weight > 0 for weight in weights.values())
    assert min(counts[False], counts[True]) > 100
