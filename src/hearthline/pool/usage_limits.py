"""The operator's record of how fast rounds could use seeds and held-out batches.

It outlasts a loss of the ledger, so that a restore can skip everything that may be public.
"""

import itertools
from pathlib import Path

import msgspec

from hearthline.pool.files import acquire_lock, write_atomically
from hearthline.protocol.batch_usage import LostBatches
from hearthline.protocol.crypto import Digest
from hearthline.protocol.errors import HearthlineError
from hearthline.protocol.parameters import Parameters

USAGE_LIMITS_FILE = "usage-limits.json"


class RestorePoint(msgspec.Struct, frozen=True):
    """The state from which a restored pool continued. A later restore must continue beyond it."""

    unix_time_ms: int
    next_round_number: int
    storage_version: int
    used_batch_counts: dict[Digest, int]  # by the `held_out_root` of each known segment
    extra_batch_count: int  # skipped beyond those segments, by a release before version 4
    logged_roots: tuple[Digest, ...] = ()  # of the segments that every later round had
    lost_batches: tuple[LostBatches, ...] = ()


class UsageLimit(msgspec.Struct, frozen=True, omit_defaults=True):
    """Parameters that were set, backed up or restored during or after round `round_number`."""

    round_number: int
    commit_window_ms: int
    gradient_batch_count: int
    restore_point: RestorePoint | None = None
    backup_digest: Digest | None = None  # of the database of the backup that recorded this limit


def build_usage_limit(round_number: int, parameters: Parameters) -> UsageLimit:
    """Return the part of `parameters` that a restore needs."""
    batch_count = parameters.scoring.gradient_batch_count
    return UsageLimit(round_number, parameters.commit_window_ms, batch_count)


def read_usage_limits(pool_path: Path, first_round: int = 0) -> list[UsageLimit]:
    """Return the limits that were recorded since `first_round`. A restore can lower the round."""
    path = pool_path / USAGE_LIMITS_FILE
    try:
        limits = msgspec.json.decode(path.read_bytes(), type=list[UsageLimit])
    except FileNotFoundError:
        return []
    except msgspec.DecodeError as error:
        raise HearthlineError(f"{path} is corrupt: {error}") from error
    return list(itertools.dropwhile(lambda limit: limit.round_number < first_round, limits))


def record_usage_limit(pool_path: Path, limit: UsageLimit) -> None:
    """Add `limit` to the record. Call this before its parameters are logged."""
    with acquire_lock(pool_path / "usage-limits.lock"):
        limits = [*read_usage_limits(pool_path), limit]
        write_atomically(pool_path / USAGE_LIMITS_FILE, msgspec.json.encode(limits))
