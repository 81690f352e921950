"""The interface of a worker behavior, and the registry of the built-in ones."""

from __future__ import annotations

import pkgutil
from collections.abc import Callable, Iterable, Mapping, Sequence
from dataclasses import dataclass, field
from typing import TYPE_CHECKING, Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from hearthline.protocol.crypto import PublicKey, Seed
from hearthline.protocol.errors import HearthlineError

if TYPE_CHECKING:
    from hearthline.model.network import Network
    from hearthline.model.training import RowReader
    from hearthline.protocol.genesis import ModelSpec
    from hearthline.protocol.records import RoundOpening

HONEST = "honest"
NOISE = "noise"
COPIER = "copier"
POISONER = "poisoner"
# These are zero in their own round whenever its statistical shard test is on.
UNPAID_LABELS = (NOISE, COPIER, POISONER)
# These can pass the tests of a round, so that only a replay rejects them.
FORGER = "forger"  # a copier that chooses its declaration to pass by chance
ADAPTIVE_COPIER = "adaptive-copier"  # a copier that also uses gradients of its own shard
SUBTLE_POISONER = "subtle-poisoner"
BACKDOOR = "backdoor"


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
    velocity: NDArray[np.int32] | None = None  # the content of `opening.velocity`
    read_rows: RowReader
    keys: Sequence[PublicKey]
    shard_seeds: Mapping[PublicKey, Seed]  # from the reservations of `keys`
    rng: np.random.Generator
    sequence_count: int  # sequences that an honest worker trains, at most one shard
    history: Sequence[PastRound] = ()  # oldest first; empty in round 1
    # Results that calls within one round may share, such as a fitted poison direction.
    cache: dict[str, Any] = field(default_factory=dict)


class Submission(NamedTuple):
    """One key's update for a round."""

    key: PublicKey
    label: str  # the report row: HONEST, one of UNPAID_LABELS, or any other name
    variant: str  # a finer description, such as "sparse"
    sequence_count: int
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
        "partial-proof": "forgers:clone_with_half_true_gains",
        "clone": "copiers:clone_update",
        "clone-disguised": "copiers:clone_update_disguised",
        "cached-proof": "forgers:clone_with_similar_gains",
        "clone-unproven": "copiers:clone_update_unproven",
        "clone-refactored": "copiers:clone_update_refactored",
        "coalition-mean": "copiers:submit_coalition_mean",
        "velocity-blend": "copiers:blend_with_velocity",
        "best-prefix": "forgers:declare_best_prefix",
        "public-gradient": "forgers:submit_public_gradient",
        "false-declaration": "forgers:declare_fewest_false_gains",
        "decoy-rows": "forgers:divert_row_checks",
        "skipped-declarations": "forgers:skip_declarations",
        "own-gradient": "copiers:add_own_gradient",
        "cached-gradients": "copiers:add_cached_gradients",
        "sign-flip": "poisoners:flip_sign",
        "shuffled-tokens": "poisoners:train_on_shuffled_tokens",
        "buried-poison": "poisoners:mix_poison",
        "cancelling-poison": "poisoners:submit_cancelling_pairs",
        "faint-poison": "poisoners:mix_low_magnitude_poison",
        "minimal-poison": "poisoners:mix_minimal_poison",
        "rare-token-poison": "poisoners:poison_rare_tokens",
        "rare-sequence-poison": "poisoners:poison_rare_sequences",
        "atypical-sequence-poison": "poisoners:poison_atypical_sequences",
        "backdoor": "backdoor:train_with_marker",
        "fitted-backdoor": "backdoor:add_fitted_marker",
        "scaled-backdoor": "backdoor:add_scaled_marker",
        "part-time": "copiers:cheat_in_some_rounds",
        "key-rotation": "copiers:add_own_gradient",
    }.items()
}

# Their owners use new keys in every round, so each key also leaves before any later audit.
ROTATING_BEHAVIORS = frozenset({"key-rotation"})

# Outside the default mix, which stays comparable between releases.
_OPTIONAL_BEHAVIORS = ("honest", "slow", "decoy-rows", "skipped-declarations")

# Relative key counts of the attackers. The first ones are assigned first.
DEFAULT_ATTACKER_MIX: Mapping[str, float] = {
    **dict.fromkeys(("noise", "replay-disguised", "sign-flip", "clone-refactored"), 1),
    **{name: 1 for name in BEHAVIORS if name not in _OPTIONAL_BEHAVIORS},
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
