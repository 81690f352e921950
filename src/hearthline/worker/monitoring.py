"""The standard worker's progress, as log records, health fields and Prometheus metrics."""

import logging
import time

from prometheus_client import Counter, Gauge

from hearthline.service import METRICS_REGISTRY, create_application
from hearthline.worker.round import TrainingRound
from hearthline.worker.state import RoundOutcome

_PROGRESS_INTERVAL_S = 10.0

_logger = logging.getLogger(__name__)


class WorkerMonitor:
    """Records what the worker does. `application` serves it at /healthz and /metrics."""

    def __init__(self) -> None:
        self._health: dict[str, object] = {"activity": "joining", "round_number": None}
        self._next_log_time_s = 0.0
        self.application = create_application("worker", lambda: self._health)
        registry = self.application[METRICS_REGISTRY]
        self._round_number, self._sequence_count, self._reward, self._balance = (
            Gauge(f"hearthline_worker_{name}", description, registry=registry)
            for name, description in (
                ("round_number", "The latest round that this worker trained for."),
                ("trained_sequences", "Sequences trained in that round."),
                ("last_reward", "Reward of the latest final submission."),
                ("balance", "Sum of all rewards of this key."),
            )
        )
        self._outcomes = Counter(
            "hearthline_worker_rounds", "Submissions by outcome.", ["outcome"], registry=registry
        )

    def record_activity(self, activity: str) -> None:
        """Set the `activity` field of /healthz."""
        self._health["activity"] = activity

    def record_balance(self, balance: int) -> None:
        """Set the balance gauge."""
        self._balance.set(balance)

    def record_progress(
        self, training_round: TrainingRound, sequence_count: int, *, is_finished: bool = False
    ) -> None:
        """Record that `sequence_count` sequences are trained; log it at most every 10 s."""
        self.record_activity("submitting" if is_finished else "training")
        self._health["round_number"] = training_round.number
        self._round_number.set(training_round.number)
        self._sequence_count.set(sequence_count)
        now_s = time.monotonic()
        if is_finished or sequence_count == 0 or now_s >= self._next_log_time_s:
            self._next_log_time_s = now_s + _PROGRESS_INTERVAL_S
            _logger.info(
                "round %d: trained %d of %d sequences, %.0f s left",
                training_round.number,
                sequence_count,
                len(training_round.shard),
                max(0.0, training_round.stop_time_s - now_s),
            )

    def record_outcome(self, outcome: RoundOutcome, balance: int) -> None:
        """Record what a submission earned, and the key's `balance` after it."""
        self._reward.set(outcome.reward)
        self.record_balance(balance)
        self._outcomes.labels(outcome.zero_reason or "paid").inc()
        _logger.log(
            logging.WARNING if outcome.zero_reason else logging.INFO,
            "round %d: earned %s, balance %s. %s",
            outcome.round_number,
            f"0 ({outcome.zero_reason})" if outcome.zero_reason else f"{outcome.reward:,}",
            f"{balance:,}",
            outcome.explanation,
            extra={
                "round_number": outcome.round_number,
                "reward": outcome.reward,
                "zero_reason": outcome.zero_reason,
                "balance": balance,
            },
        )
