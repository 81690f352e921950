"""Workers that follow the protocol. A newcomer is one of these under a new key every round."""

from collections.abc import Iterator

from hearthline.bench.workers.behavior import BehaviorContext, Submission
from hearthline.bench.workers.toolkit import assign_variants, build_honest_submission
from hearthline.protocol.scoring.measurements import MIN_SEQUENCE_COUNT

_SHARD_DIVISORS = {"half-shard": 2, "quarter-shard": 4, "eighth-shard": 8}


def train_honestly(context: BehaviorContext) -> Iterator[Submission]:
    """Train `sequence_count` sequences of each key's shard."""
    for key in context.keys:
        yield build_honest_submission(context, key, "standard")


def train_slowly(context: BehaviorContext) -> Iterator[Submission]:
    """Train a fraction of `sequence_count` sequences, and declare that fraction."""
    for key, variant, divisor in assign_variants(context, context.keys, _SHARD_DIVISORS):
        count = max(MIN_SEQUENCE_COUNT, context.sequence_count // divisor)
        yield build_honest_submission(context, key, variant, count)
