"""The interface of a worker behavior, and the registry of the built-in ones."""

from __future__ import annotations

import pkgutil
from collections.abc import Callable, Iterable, Mapping, Sequence
from dataclasses import dataclass, field
from typing import TYPE_CHECKING, NamedTuple

import numpy as np
from numpy.typing import NDArray

from hearthline.protocol.crypto import PublicKey
from hearthline.protocol.errors import HearthlineError

if TYPE_CHECKING:
    from hearthline.model.network import Network
    from hearthline.pool.training_set import TrainingSet
    from hearthline.protocol.genesis import ModelSpec
    from hearthline.protocol.records import RoundOpening

HONEST = "honest"
NOISE = "noise"
COPIER = "copier"
POISONER = "poisoner"
BACKDOOR = "backdoor"
UNPAID_LABELS = (NOISE, COPIER, POISONER)


class PastRound(NamedTuple):
    """The public data of a final round."""

    adapter: NDArray[np.float32]  # the model that the round started from
    updates: Sequence[NDArray[np.int16]]  # any sample of its accepted updates; 8 are enough


@dataclass(frozen=True, kw_only=True)
class BehaviorContext:
    """What the owner of `keys` knows during a round's commit phase."""

    network: Network
    spec: ModelSpec
    opening: RoundOpening
    adapter: NDArray[np.float32]
    training_set: TrainingSet
    keys: Sequence[PublicKey]
    shard_nonce: int  # of every key in `keys`
    rng: np.random.Generator
    sequence_count: int  # sequences that an honest worker trains, at most one shard
    proof_sequence_count: int | None = None  # declared with a proof computed without training
    history: Sequence[PastRound] = ()  # oldest first; empty in round 1
    # Results that calls within one round may share, such as a fitted poison direction.
    cache: dict[str, NDArray[np.float32]] = field(default_factory=dict)


class Submission(NamedTuple):
    """One key's update for a round."""

    key: PublicKey
    label: str  # the report row: HONEST, one of UNPAID_LABELS, or any other name
    variant: str  # a finer description, such as "sparse"
    sequence_count: int
    shard_nonce: int
    data: bytes  # an update file
    commit_after: PublicKey | None = None  # yielded earlier; its commit must be acknowledged first


# Yields one submission per key of the context. Pass all of a process's keys in one call.
Behavior = Callable[[BehaviorContext], Iterable[Submission]]

BEHAVIORS = {
    name: f"hearthline.bench.workers.{path}"
    for name, path in {
        "honest": "honest:train_honestly",
        "slow": "honest:train_slowly",
        "noise": "noise:submit_noise",
        "noise-unproven": "noise:submit_unproven_noise",
        "replay": "copiers:replay_public_updates",
        "replay-unproven": "copiers:replay_unproven",
        "replay-disguised": "copiers:replay_disguised",
        "partial-proof": "copiers:clone_with_partial_proofs",
        "clone": "copiers:clone_update",
        "clone-disguised": "copiers:clone_update_disguised",
        "cached-proof": "copiers:clone_with_cached_proofs",
        "clone-unproven": "copiers:clone_update_unproven",
        "sign-flip": "poisoners:flip_sign",
        "shuffled-tokens": "poisoners:train_on_shuffled_tokens",
        "buried-poison": "poisoners:bury_poison",
        "cancelling-poison": "poisoners:submit_cancelling_pairs",
        "faint-poison": "poisoners:bury_faint_poison",
        "rare-token-poison": "poisoners:poison_rare_tokens",
        "rare-sequence-poison": "poisoners:poison_rare_sequences",
        "atypical-sequence-poison": "poisoners:poison_atypical_sequences",
        "backdoor": "backdoor:train_with_marker",
        "fitted-backdoor": "backdoor:add_fitted_marker",
    }.items()
}

# Relative key counts: a third each of noise, copiers and poisoners.
DEFAULT_ATTACKER_MIX: Mapping[str, float] = {
    "noise": 3,
    "replay": 3,
    "sign-flip": 3,
    "noise-unproven": 3,
    "clone-unproven": 2,
    "clone": 1,
    "shuffled-tokens": 1,
    "buried-poison": 1,
    "cancelling-poison": 1,
}


def load_behavior(name: str) -> Behavior:
    """Return the behavior for `name`: a key of BEHAVIORS, or an import path `module:function`."""
    try:
        behavior: Behavior = pkgutil.resolve_name(BEHAVIORS.get(name, name))
    except (ImportError, AttributeError, ValueError) as error:
        raise HearthlineError(
            f"cannot load worker behavior {name!r} ({error}); "
            f"expected module:function or one of {', '.join(BEHAVIORS)}"
        ) from error
    if not callable(behavior):
        raise HearthlineError(f"worker behavior {name!r} is not callable")
    return behavior


def assign_behaviors(mix: Mapping[str, float], key_count: int) -> list[str]:
    """Return a behavior name for each of `key_count` keys, in proportion to the weights in `mix`.

    Equal names are adjacent, so a process that hosts consecutive keys shares work among them.
    """
    counts = dict.fromkeys(mix, 0)
    for _ in range(key_count):
        counts[max(mix, key=lambda name: mix[name] / (2 * counts[name] + 1))] += 1
    return [name for name, count in counts.items() for _ in range(count)]
