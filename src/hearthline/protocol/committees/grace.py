"""How long honest validators may need, from the pool's progress and each one's backlog."""

from collections.abc import Iterable

from hearthline.protocol.genesis import ModelSpec
from hearthline.protocol.parameters import Parameters
from hearthline.protocol.scoring.measurements import ScoringRules

MAX_TIMEOUT_COUNT = 5


def compute_backoff_ms(timeout_ms: int, timeout_count: int) -> int:
    """Double `timeout_ms` for each earlier timeout, at most MAX_TIMEOUT_COUNT times."""
    return timeout_ms << min(timeout_count, MAX_TIMEOUT_COUNT)


class CostModel:
    """Time that the slowest supported validator needs for each kind of work."""

    def __init__(self, spec: ModelSpec, parameters: Parameters, rules: ScoringRules) -> None:
        self.update_size = 2 * spec.value_count
        self.sum_size = 4 * spec.value_count
        self._batch_token_count = spec.batch_token_count
        self._parameters = parameters
        self._rules = rules

    def estimate_transfer_ms(self, byte_count: int) -> int:
        """Return the time to transfer `byte_count` bytes."""
        return -(-1000 * byte_count // self._parameters.validator_bytes_per_s)

    def estimate_preparation_ms(self, commitment_count: int) -> int:
        """Return the time of the passes that need no update."""
        challenge_token_count = commitment_count * self._rules.challenge_tokens_per_update
        return self._estimate_compute_ms(self._rules.shared_token_count + challenge_token_count)

    def estimate_update_ms(self) -> int:
        """Return the time per prepared update, with downloads and model passes overlapping."""
        compute_ms = self._estimate_compute_ms(self._rules.tokens_per_update)
        return max(compute_ms, self.estimate_transfer_ms(self.update_size))

    def estimate_timeout_ms(self, update_count: int) -> int:
        """Return the timeout of a spare or jury seat with `update_count` unprepared updates."""
        challenge_ms = self._estimate_compute_ms(self._rules.challenge_tokens_per_update)
        work_ms = update_count * (challenge_ms + self.estimate_update_ms())
        return self._parameters.task_timeout_ms + work_ms

    def _estimate_compute_ms(self, token_count: int) -> int:
        return -(-token_count * self._parameters.evaluation_time_ms // self._batch_token_count)


class Backlog:
    """Simulates each validator's work queue from the logged arrival of its updates.

    No report affects it, and reveals timed to overload one validator lengthen its grace period.
    """

    def __init__(self, costs: CostModel, commitment_counts: list[int], clock_ms: int) -> None:
        self._update_ms = costs.estimate_update_ms()
        self._end_ms = [clock_ms + costs.estimate_preparation_ms(n) for n in commitment_counts]

    def add_update(self, committee: list[int], clock_ms: int) -> None:
        """Queue one update, revealed at `clock_ms`, for each member of `committee`."""
        for validator in committee:
            self._end_ms[validator] = max(self._end_ms[validator], clock_ms) + self._update_ms

    def get_end_ms(self, validators: Iterable[int]) -> int:
        """Return when the last of `validators` should have finished its queue."""
        return max((self._end_ms[validator] for validator in validators), default=0)


class Progress:
    """Derives the time by which nearly every working validator has reported.

    `end_ms` stays None until a majority of all seats report, so colluders alone never start a
    grace period.
    """

    def __init__(self, seat_count: int, sealed_ms: int) -> None:
        self.end_ms: int | None = None
        self.report_count = 0
        self.seat_count = seat_count
        self._sealed_ms = sealed_ms

    def add_report(self, clock_ms: int) -> None:
        """Count one committee seat that reported, or was suspended, at `clock_ms`."""
        self.report_count += 1
        elapsed_ms = clock_ms - self._sealed_ms
        if self.end_ms is None and 2 * self.report_count > self.seat_count:
            self.end_ms = clock_ms + elapsed_ms
        if self.end_ms is not None and 10 * self.report_count >= 9 * self.seat_count:
            self.end_ms = min(self.end_ms, clock_ms + elapsed_ms // 4)
