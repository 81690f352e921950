"""The standard worker's progress, as log records, health fields and Prometheus metrics."""

import logging
import time
from collections.abc import Callable

from prometheus_client import Counter, Gauge

from hearthline.protocol.amounts import format_amount
from hearthline.protocol.ledger.accounts import Account
from hearthline.service import METRICS_REGISTRY, create_application
from hearthline.timing import REPORT_INTERVAL_S
from hearthline.worker.earnings import describe_account
from hearthline.worker.round import TrainingRound
from hearthline.worker.state import RoundOutcome

_logger = logging.getLogger(__name__)


class WorkerMonitor:
    """Records what the worker does. `application` serves it at /healthz and /metrics."""

    def __init__(self) -> None:
        self._health: dict[str, object] = {"activity": "joining", "round_number": None}
        self._next_log_time_s = 0.0
        self.application = create_application("worker", lambda: self._health)
        registry = self.application[METRICS_REGISTRY]
        self._gauges = {
            name: Gauge(f"hearthline_worker_{name}", description, registry=registry)
            for name, description in (
                ("round_number", "The latest round that this worker trained for."),
                ("trained_sequences", "Sequences trained in that round."),
                ("last_reward", "Reward of the latest final submission."),
                ("balance", "Pending and vested rewards of this key."),
                ("pending", "Rewards that await an audit."),
                ("vested", "Rewards that settlements pay."),
                ("forfeited", "Rewards that failed audits took back."),
                ("deferred", "Pay that an audit must release; not part of the balance."),
                ("vetted", "1 if the key's updates can be merged without a replay."),
                ("last_weight", "Weight of the latest final submission in its round's mean."),
            )
        }
        self._outcomes = Counter(
            "hearthline_worker_rounds", "Submissions by outcome.", ["outcome"], registry=registry
        )

    def record_activity(self, activity: str) -> None:
        """Set the `activity` field of /healthz."""
        self._health["activity"] = activity

    def track_earnings(self, get_account: Callable[[], Account]) -> None:
        """Serve the totals that `get_account` returns at each request."""
        self._gauges["balance"].set_function(lambda: get_account().balance)
        self._gauges["pending"].set_function(lambda: get_account().pending)
        self._gauges["vested"].set_function(lambda: get_account().vested)
        self._gauges["forfeited"].set_function(lambda: get_account().forfeited)
        self._gauges["deferred"].set_function(lambda: get_account().deferred)
        self._gauges["vetted"].set_function(lambda: get_account().is_vetted)

    def record_progress(
        self, training_round: TrainingRound, sequence_count: int, *, is_finished: bool = False
    ) -> None:
        """Record that `sequence_count` sequences are trained; log it at most every 10 s."""
        self.record_activity("submitting" if is_finished else "training")
        self._health["round_number"] = training_round.number
        self._gauges["round_number"].set(training_round.number)
        self._gauges["trained_sequences"].set(sequence_count)
        now_s = time.monotonic()
        if is_finished or sequence_count == 0 or now_s >= self._next_log_time_s:
            self._next_log_time_s = now_s + REPORT_INTERVAL_S
            _logger.info(
                "round %d: trained %d of %d sequences, %.0f s left",
                training_round.number,
                sequence_count,
                len(training_round.tokens),
                max(0.0, training_round.stop_time_s - now_s),
            )

    def record_outcome(self, outcome: RoundOutcome, account: Account) -> None:
        """Record what a submission earned, and the key's `account` after it."""
        self._gauges["last_reward"].set(outcome.reward)
        self._gauges["last_weight"].set(outcome.weight)
        label, amount = "paid", format_amount(outcome.reward, account.reward_unit)
        if outcome.zero_reason:
            label, amount = outcome.zero_reason, f"0 ({outcome.zero_reason})"
        elif outcome.deferral_reason:
            deferred = format_amount(outcome.deferred_reward, account.reward_unit)
            label, amount = "deferred", f"{deferred} as deferred pay"
        self._outcomes.labels(label).inc()
        _logger.log(
            logging.WARNING if outcome.zero_reason else logging.INFO,
            "round %d: earned %s, %s. %s",
            outcome.round_number,
            amount,
            describe_account(account),
            outcome.explanation,
            extra={
                "round_number": outcome.round_number,
                "reward": outcome.reward,
                "reward_unit": account.reward_unit,
                "zero_reason": outcome.zero_reason,
                "deferred_reward": outcome.deferred_reward,
                "deferral_reason": outcome.deferral_reason,
                "no_weight_reason": outcome.no_weight_reason,
                "balance": account.balance,
                "pending": account.pending,
            },
        )
