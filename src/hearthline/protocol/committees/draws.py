"""The orders in which a round's secret seed draws validators.

A task takes a prefix of its order. The length of the prefix may depend on timing, the order never.
"""

import itertools
from collections import defaultdict
from collections.abc import Iterable, Iterator

from hearthline.protocol.crypto import Seed, hash_tagged
from hearthline.protocol.parameters import Parameters
from hearthline.protocol.sampling import compute_shuffle, draw_integers

# Updates per committee on which a member shares its check seed with another member, at most.
SHARED_SEED_COUNT = 12
# Each seat costs the coordinators a report per wave, so a large pool has fewer seats per validator.
# Below the minimum, a backup would have too much of a round to measure.
MAX_COMMITTEE_COUNT = 200
MIN_SEAT_LIMIT = 4


def compute_committee_count(parameters: Parameters, validator_count: int) -> int:
    """Return the number of committees, which does not depend on the number of workers."""
    if validator_count <= parameters.committee_size:
        return 1
    size, seat_count = parameters.committee_size, parameters.seats_per_validator
    seat_limit = max(MIN_SEAT_LIMIT, MAX_COMMITTEE_COUNT * size // validator_count)
    return validator_count * min(seat_count, seat_limit) // size


def iterate_rotation(order: list[int], offset: int) -> Iterator[int]:
    """Yield all of `order`, cyclically from `offset`."""
    start = offset % max(1, len(order))
    return iter(order[start:] + order[:start])


class BalancedDraw:
    """Draws from consecutive shuffles, so that all validators are drawn equally often."""

    def __init__(self, seed: Seed, validator_count: int, label: str) -> None:
        self._shuffles = (
            compute_shuffle(seed, validator_count, label, index) for index in itertools.count()
        )
        self._remaining: list[int] = []
        self._validator_count = validator_count

    def iterate_distinct(self) -> Iterator[int]:
        """Yield each validator once. Skipped ones are left for the next task."""
        drawn: set[int] = set()
        while len(drawn) < self._validator_count:
            validator = next((item for item in self._remaining if item not in drawn), None)
            if validator is None:
                self._remaining += next(self._shuffles)
                continue
            self._remaining.remove(validator)
            drawn.add(validator)
            yield validator


class Draws:
    """The committees of one round's commitments, and the orders of its votes."""

    def __init__(
        self, seed: Seed, parameters: Parameters, validator_count: int, commit_count: int
    ) -> None:
        self.committee_size = size = min(parameters.committee_size, validator_count)
        self._seed = seed
        self._is_training_open = parameters.training.mode == "open"
        self._jury_size = parameters.jury_size
        self._validator_count = validator_count
        count = compute_committee_count(parameters, validator_count)
        draw = BalancedDraw(seed, validator_count, "committees")
        self.committees = [
            list(itertools.islice(draw.iterate_distinct(), size)) for _ in range(count)
        ]
        shuffle = compute_shuffle(seed, commit_count, "updates")
        self.committee_indexes = [index % count for index in shuffle]  # by update index
        bound = max(size, (size - 1) * commit_count // (count * SHARED_SEED_COUNT))
        self._sharing_members = draw_integers(seed, commit_count, bound, "sharing").tolist()
        self._owning_members = draw_integers(seed, commit_count, size, "owning").tolist()
        self._check_seeds: dict[int, dict[int, Seed]] = defaultdict(dict)  # filled before the burst
        self.sum_order = compute_shuffle(seed, validator_count, "sums")
        self._orders = {
            label: compute_shuffle(seed, validator_count, label)
            for label in ("gradients", "losses", "disputes")
        }

    def iterate_committee(self, committee_index: int) -> Iterator[int]:
        """Yield a committee's members, then its backups."""
        members = self.committees[committee_index]
        yield from members
        shuffle = compute_shuffle(self._seed, self._validator_count, "backups", committee_index)
        yield from (validator for validator in shuffle if validator not in members)

    def iterate_gradient_voters(self, batch_index: int, batch_count: int) -> Iterator[int]:
        """Yield the validators for the gradient of one of `batch_count` batches."""
        offset = batch_index * self._validator_count // batch_count
        return iterate_rotation(self._orders["gradients"], offset)

    def iterate_loss_voters(self, vote_index: int) -> Iterator[int]:
        """Yield the validators of a step vote, or of the evaluation if `vote_index` is -1."""
        return iterate_rotation(self._orders["losses"], vote_index * self._jury_size)

    def iterate_dispute_voters(self, dispute_index: int) -> Iterator[int]:
        """Yield the validators of a dispute."""
        return iterate_rotation(self._orders["disputes"], dispute_index * self._jury_size)

    def list_checkers(self, update_index: int, assignees: Iterable[int]) -> list[int]:
        """Return the `assignees` that check rows of a screened update.

        A backup has no precomputed gradients, so silent members could delay a round with its
        checks. It has them only under open training, where no audit follows.
        """
        members = self.committees[self.committee_indexes[update_index]]
        return [item for item in assignees if item in members or self._is_training_open]

    def find_shared_seed(self, update_index: int) -> tuple[int, int] | None:
        """Return the member that uses another one's check seed for an update, and that other one.

        No member knows which of its seeds are shared, so a row check that it did not compute
        risks a conflict, at no cost to honest members.
        """
        members = self.committees[self.committee_indexes[update_index]]
        sharing, owning = self._sharing_members[update_index], self._owning_members[update_index]
        return (members[sharing], members[owning]) if owning != sharing < len(members) else None

    def derive_check_seed(self, update_index: int, validator: int) -> Seed:
        """Return the seed that selects the rows which `validator` checks in an update."""
        seeds = self._check_seeds[update_index]
        if validator not in seeds:
            pair = self.find_shared_seed(update_index)
            owner = pair[1] if pair and pair[0] == validator else validator
            seeds[validator] = hash_tagged("check-seed", self._seed, update_index, owner)
        return seeds[validator]
