"""A round's deadlines, their extension by outages, and the seal."""

from collections import Counter
from collections.abc import Collection, Iterable, Mapping

from msgspec.structs import replace

from hearthline.protocol.crypto import PublicKey
from hearthline.protocol.entries import HeartbeatEntry, Interval
from hearthline.protocol.parameters import Parameters, compute_write_quorum
from hearthline.protocol.records import Deadlines, Extension, ExtensionCause, Phase, RoundOpening
from hearthline.protocol.rounds.delayed_reveals import DelayedReveals, compute_allowance_limit_ms
from hearthline.protocol.rounds.outages import find_outages, merge_intervals
from hearthline.protocol.rounds.storage_health import (
    StorageHealth,
    compute_connection_timeout_ms,
    compute_heartbeat_lag_ms,
    is_heartbeat_current,
)

MAX_RETRY_PERIODS = 4  # per window; a further outage adds only its own duration


def compute_retry_margin_ms(parameters: Parameters, window_ms: int) -> int:
    """Return the time from the send-by time of a window of `window_ms` to its deadline."""
    return min(parameters.failover_ms, window_ms // 2)


def compute_deadlines(parameters: Parameters, opened_ms: int) -> Deadlines:
    """Return the deadlines that a round publishes when it opens at `opened_ms`."""
    commit_ms = opened_ms + parameters.commit_window_ms
    reveal_ms = commit_ms + parameters.reveal_window_ms
    return Deadlines(
        draw_deadline_ms=opened_ms + parameters.commit_window_ms * parameters.draw_percent // 100,
        commit_deadline_ms=commit_ms,
        send_by_ms=reveal_ms - compute_retry_margin_ms(parameters, parameters.reveal_window_ms),
        reveal_deadline_ms=reveal_ms,
    )


class Windows:
    """A deadline is final once a quorum of storage hosts has closed it without an interruption.

    Nodes report their own interruptions. An *outage* is a time at which those leave no quorum, and
    one that begins by a deadline moves it. Only commits also need the log.

    A cut from the log need not have stopped any upload. One that is over by the reveals' send-by
    time therefore moves no deadline, and only gives uploads in progress `upload_grace_ms`.
    """

    def __init__(self, opening: RoundOpening, storage: StorageHealth) -> None:
        self.deadlines = opening.deadlines
        self.upload_grace_ms = 0
        self._parameters = opening.parameters
        self._storage = storage
        self._durations_ms: Counter[tuple[Phase, ExtensionCause]] = Counter()
        self._phase = Phase.COMMIT  # of the first deadline that is not final; SCORE after both
        self._absent_nodes = self._get_down_nodes()  # workers do not use them
        self._unrevealed_keys: set[PublicKey] = set()
        self._commit_count = 0
        self._commit_drain_ms = 0  # the time left for live nodes to log their timely commits
        self._pending_keys: dict[str, set[PublicKey]] = {}  # of each node that has closed
        self._commit_close_ms = 0  # the latest, once the commit deadline is final
        self._minority_ms = 0  # for which only a write quorum has been up
        self._drain_idle_ms = 0  # since the deadline or the last logged reveal
        self._is_in_outage = False
        self._are_stops_credible = True  # not if the log itself may have been cut off
        self._cut_ms = 0  # of the open window, for which stops have left no quorum
        self._cut_end_ms = 0  # of the latest long one that was over by the reveals' send-by time
        self._early_cuts: dict[str, list[Interval]] = {}  # the same, as each node reports them
        margin_ms = compute_retry_margin_ms(self._parameters, self._parameters.reveal_window_ms)
        self._delayed = DelayedReveals(storage, 2 * margin_ms)  # a dead node first looks busy
        opened_ms = self.deadlines.commit_deadline_ms - self._parameters.commit_window_ms
        self._start_phase(Phase.COMMIT, opened_ms)

    @property
    def extension_ms(self) -> int:
        """How far the reveal deadline has moved since the opening."""
        return self._durations_ms.total()

    @property
    def extensions(self) -> tuple[Extension, ...]:
        """The parts of `extension_ms`, in the order of their first occurrence."""
        return tuple(Extension(*key, total_ms) for key, total_ms in self._durations_ms.items())

    @property
    def is_reveal_deadline_final(self) -> bool:
        """Whether no fault can move the reveal deadline any more."""
        return self._phase is Phase.SCORE

    def process_interval(self, start_ms: int, end_ms: int, uptime_ms: int) -> None:
        """Account for the time between two batches, of which the log was up for `uptime_ms`."""
        up_count = self._storage.count_hosts(self._storage.nodes.keys() - self._get_down_nodes())
        has_write_quorum = up_count >= self._write_quorum
        is_minority = has_write_quorum and up_count < self._compute_quorum()
        self._minority_ms = self._minority_ms + uptime_ms if is_minority else 0
        reachable_names = [
            name for name, node in self._storage.nodes.items() if not node.is_stopped
        ]
        if not self._is_quorum(reachable_names):
            self._are_stops_credible = False
            self._cut_ms += max(0, min(end_ms, self._deadline_ms) - start_ms)
        elif not self._is_cut_long:
            self._cut_ms = 0
        elif self._phase is Phase.REVEAL and end_ms < self.deadlines.send_by_ms:
            self._cut_ms, self._cut_end_ms = 0, end_ms
        self._delayed.add_elapsed_time(uptime_ms)
        self._commit_drain_ms = max(0, self._commit_drain_ms - uptime_ms)
        overtime_ms = max(0, min(uptime_ms, end_ms - self._deadline_ms))
        self._drain_idle_ms = self._drain_idle_ms + overtime_ms if has_write_quorum else 0
        # Reveals need no log, once the workers have learned that the commits are closed.
        informed_ms = self._commit_close_ms + self._parameters.outage_threshold_ms
        needs_log = self._phase is Phase.COMMIT or (
            self._phase is Phase.REVEAL and start_ms <= informed_ms
        )
        if needs_log and end_ms - start_ms > max(uptime_ms, self._margin_ms):
            gap = (min(start_ms, self._deadline_ms), end_ms)
            self._count_outage(ExtensionCause.LOG_OUTAGE, gap, start_ms)

    def process_heartbeat(self, entry: HeartbeatEntry, now_ms: int) -> None:
        """Record a node's interruptions and its closing, before `StorageHealth` gets `entry`."""
        name, deadline_ms = entry.node, self._deadline_ms
        if name not in self._storage.nodes:
            return
        self._absent_nodes.discard(name)
        intervals = [(min(start, now_ms), min(end, now_ms)) for start, end in entry.interruptions]
        if entry.has_lost_uploads:
            intervals.append(self._get_silence(name, now_ms))
        if intervals:
            intervals += self._interruptions.get(name, ())
            self._interruptions[name] = merge_intervals(intervals)
        cut, cuts = entry.early_cut, self._early_cuts.get(name, [])
        if self._phase is Phase.REVEAL and cut and self._commit_close_ms < cut[1] <= now_ms:
            self._early_cuts[name] = merge_intervals([*cuts, cut])
        is_latest = self._delayed.process_heartbeat(entry)
        is_current = is_heartbeat_current(
            entry.acknowledged_ms, deadline_ms, now_ms, self._parameters
        )
        if is_current and min(entry.drained_ms, now_ms) > deadline_ms:
            keys = self._unrevealed_keys  # an upload may move to a node that has closed
            keys = keys if is_latest else self._pending_keys.get(name, keys)
            self._pending_keys[name] = keys.intersection(entry.pending_keys)
        elif is_latest and entry.has_delayed_uploads and self._is_drained(name):
            del self._pending_keys[name]  # they are too many to list

    def process_reveal(self, key: PublicKey) -> None:
        """Stop waiting for the reveal of `key`, whichever node has logged it."""
        self._unrevealed_keys.discard(key)
        self._drain_idle_ms = 0  # slow storage must not make the other reveals late

    def advance_deadline(self, now_ms: int, is_congested: bool = False) -> None:
        """After a batch's entries, move the open window's deadline or make it final.

        `is_congested` says whether the downlinks of most storage hosts are.
        """
        allowance_ms = self.upload_grace_ms
        if is_congested or (now_ms > self._deadline_ms and self._has_delayed_uploads()):
            allowance_ms += compute_allowance_limit_ms(self._parameters)
        if now_ms <= self._deadline_ms + allowance_ms and self._has_pending_reveal():
            self._drain_idle_ms = 0
        if self.is_reveal_deadline_final:
            return
        self._count_storage_outages(now_ms)
        if self._phase is Phase.REVEAL and self._is_commit_drain_awaited():
            self._restore_reveal_window(ExtensionCause.NO_WRITE_QUORUM, now_ms)
        if now_ms <= self._deadline_ms:
            self.upload_grace_ms = self._compute_upload_grace_ms(now_ms)
        if (delay_ms := now_ms - self._deadline_ms) <= 0 or not self._is_deadline_closed():
            return
        if self._phase is Phase.REVEAL and self._may_cut_hide_workers():
            has_timed_out = self._drain_idle_ms > self._parameters.drain_timeout_ms
            if has_timed_out or not self.list_draining_nodes():
                outage = (self._deadline_ms, now_ms)
                self._count_outage(ExtensionCause.NO_WRITE_QUORUM, outage, now_ms)
            return
        if self._phase is Phase.REVEAL:
            self._phase, self._drain_idle_ms, self._is_in_outage = Phase.SCORE, 0, False
            return
        had_log_gap = self._drain_idle_ms < delay_ms
        self._start_phase(Phase.REVEAL, now_ms)
        self._commit_close_ms = now_ms + max(self._margin_ms // 4, self._margin_ms - delay_ms)
        self._commit_drain_ms = self._parameters.drain_timeout_ms
        cause = ExtensionCause.LOG_OUTAGE if had_log_gap else ExtensionCause.NO_WRITE_QUORUM
        self._restore_reveal_window(cause, now_ms)

    def is_commit_close_due(self, now_ms: int) -> bool:
        """Return whether the commit deadline is final, and the other nodes had time to close it.

        They may hold timely commits. Within the margin, a silent one is awaited for
        `storage_timeout_ms`, which may begin as late as its next heartbeat was due.
        """
        if self._phase is Phase.COMMIT or self._is_commit_drain_awaited():
            return False
        undrained_nodes = self._storage.get_undrained_nodes(self.deadlines.commit_deadline_ms)
        timeout_ms = self._parameters.storage_timeout_ms + compute_heartbeat_lag_ms(
            self._parameters
        )
        silent_nodes = set(self._storage.get_down_nodes(timeout_ms))
        return now_ms > self._commit_close_ms or silent_nodes.issuperset(undrained_nodes)

    def extend_commit_window(self, end_ms: int, now_ms: int) -> None:
        """Move the commit deadline to `end_ms`, when the replays end, unless it has passed."""
        if self._phase is Phase.COMMIT and now_ms <= self._deadline_ms < end_ms:
            self._move_deadlines(ExtensionCause.REPLAYS, end_ms - self._deadline_ms, now_ms)

    def close_window_early(self, phase: Phase, now_ms: int) -> bool:
        """Make `now_ms` the final deadline of `phase`. Return False after its send-by time.

        The log must have every message that the window can accept, so storage confirms nothing.
        """
        is_open = phase is self._phase and not self.is_reveal_deadline_final
        if not is_open or now_ms >= self._deadline_ms - self._margin_ms:
            return False
        if phase is Phase.COMMIT:
            self.deadlines = replace(self.deadlines, commit_deadline_ms=now_ms)
            self._start_phase(Phase.REVEAL, now_ms)
        else:
            send_by_ms = now_ms - self._margin_ms
            self.deadlines = replace(
                self.deadlines, send_by_ms=send_by_ms, reveal_deadline_ms=now_ms
            )
            self._start_phase(Phase.SCORE, now_ms)
        return True

    def expect_reveals(self, keys: Iterable[PublicKey], now_ms: int) -> None:
        """Note that the commits close, and which `keys` have committed."""
        self._unrevealed_keys, self._commit_close_ms = set(keys), now_ms
        self._commit_count = len(self._unrevealed_keys)
        self._commit_drain_ms = 0

    def list_draining_nodes(self) -> list[str]:
        """Return the nodes that may still log a timely reveal."""
        return [
            name
            for name in self._storage.nodes
            if self._unrevealed_keys
            and not (name in self._absent_nodes or self._is_drained(name) or self._is_gone(name))
        ]

    def is_seal_due(self) -> bool:
        """Return whether every timely reveal is logged, or the drain has timed out."""
        if not self.is_reveal_deadline_final or self._count_missing_nodes():
            return False
        has_timed_out = self._drain_idle_ms > self._parameters.drain_timeout_ms
        is_resend_awaited = self._delayed.resend_ms and self._unrevealed_keys
        return not is_resend_awaited and (has_timed_out or not self.list_draining_nodes())

    def describe_missing_quorum(self) -> str | None:
        """Return which storage nodes the open window or a write quorum lacks, if any."""
        if missing_count := self._count_missing_nodes():
            names = ", ".join(self._storage.get_down_nodes(self._parameters.storage_timeout_ms))
            return f"{missing_count} more storage nodes for a write quorum (down: {names})"
        if self._is_in_outage:
            return "a majority of the storage hosts to recover, or their workers to leave them"
        return None

    def describe_drain(self, now_ms: int) -> str | None:
        """Return which storage nodes a window whose deadline has passed is waiting for."""
        if now_ms <= self._deadline_ms:
            return None
        if self.is_reveal_deadline_final:
            return f"storage nodes to log their reveals: {', '.join(self.list_draining_nodes())}"
        names = ", ".join(name for name in self._storage.nodes if not self._is_drained(name))
        return f"storage nodes to confirm the {self._phase} deadline: {names}"

    @property
    def _deadline_ms(self) -> int:
        is_commit = self._phase is Phase.COMMIT
        return self.deadlines.commit_deadline_ms if is_commit else self.deadlines.reveal_deadline_ms

    @property
    def _window_ms(self) -> int:
        is_commit, parameters = self._phase is Phase.COMMIT, self._parameters
        return parameters.commit_window_ms if is_commit else parameters.reveal_window_ms

    @property
    def _margin_ms(self) -> int:
        return compute_retry_margin_ms(self._parameters, self._window_ms)

    @property
    def _is_cut_long(self) -> bool:
        """Whether it has lasted about `storage_timeout_ms`; its stops are logged after half."""
        return self._cut_ms > self._parameters.storage_timeout_ms // 2

    @property
    def _write_quorum(self) -> int:
        host_count = self._storage.count_hosts(self._storage.nodes)
        return compute_write_quorum(self._parameters.replica_count, host_count)

    def _compute_quorum(self) -> int:
        """Return the hosts that a window needs: a write quorum, and half of those in use."""
        used_count = self._storage.count_hosts(self._storage.nodes.keys() - self._absent_nodes)
        return max(self._write_quorum, (used_count + 1) // 2)

    def _is_quorum(self, names: Collection[str]) -> bool:
        return self._storage.count_hosts(names) >= self._compute_quorum()

    def _get_down_nodes(self) -> set[str]:
        return set(self._storage.get_down_nodes(self._parameters.storage_timeout_ms))

    def _count_missing_nodes(self) -> int:
        up_count = self._storage.count_hosts(self._storage.nodes.keys() - self._get_down_nodes())
        return max(0, self._write_quorum - up_count)

    def _is_commit_drain_awaited(self) -> bool:
        """Return whether a live node has reported since the deadline that it still has commits."""
        deadline_ms = self.deadlines.commit_deadline_ms
        return self._commit_drain_ms > 0 and any(
            node.drained_ms <= deadline_ms < node.heartbeat_ms
            and node.heartbeat_age_ms <= self._parameters.storage_timeout_ms
            for node in self._storage.nodes.values()
        )

    def _may_cut_hide_workers(self) -> bool:
        """After a cut, most reveals must confirm that the nodes' workers were not inside it."""
        return self._is_cut_long and self._are_most_reveals_missing()

    def _are_most_reveals_missing(self) -> bool:
        return 2 * len(self._unrevealed_keys) > self._commit_count

    def _has_pending_reveal(self) -> bool:
        return not all(map(self._is_drained, self._pending_keys)) or self._has_delayed_uploads()

    def _has_delayed_uploads(self) -> bool:
        """Return whether a live node still receives an upload within its allowance."""
        names = self._storage.nodes.keys() & self._delayed.list_receiving_nodes()
        return bool(names) and not all(map(self._is_drained, names - self._get_down_nodes()))

    def _is_gone(self, name: str) -> bool:
        """Return whether `name` has taken no connection since the deadline, and no worker waits."""
        node = self._storage.nodes[name]
        timeout_ms = compute_connection_timeout_ms(self._parameters)
        if self._delayed.awaits_workers(name, self._unrevealed_keys):
            timeout_ms = self._delayed.timeout_ms
        is_stopped = node.is_stopped and node.probed_ms >= self._deadline_ms
        return self._are_stops_credible and is_stopped and node.heartbeat_age_ms > timeout_ms

    def _compute_upload_grace_ms(self, now_ms: int) -> int:
        """If an early cut may have kept workers from a quorum, let them reconnect and restart."""
        ends_ms = [self._cut_end_ms * self._are_most_reveals_missing()]
        if self._early_cuts:
            outages = self._find_outages(now_ms, self._early_cuts)
            ends_ms += [
                end_ms
                for cuts in self._early_cuts.values()
                for start_ms, end_ms in cuts
                if any(start_ms <= outage[1] and outage[0] <= end_ms for outage in outages)
            ]
        retry_ms = self._margin_ms + self._window_ms
        return max(0, max(ends_ms) + retry_ms - self._deadline_ms) if any(ends_ms) else 0

    def _find_outages(self, now_ms: int, cuts: Mapping[str, list[Interval]]) -> list[Interval]:
        """Return when the interruptions and `cuts` left no quorum. A down node reports none."""
        nodes, down_nodes = self._storage.nodes, self._get_down_nodes()
        if self._is_quorum(nodes.keys() - down_nodes - self._interruptions.keys() - cuts.keys()):
            return []
        intervals = {name: self._interruptions.get(name, []) + cuts.get(name, []) for name in nodes}
        for name in down_nodes:
            intervals[name].append(self._get_silence(name, now_ms))
        return find_outages(intervals, self._storage.get_host, self._compute_quorum())

    def _is_drained(self, name: str) -> bool:
        # `isdisjoint` would scan the emptied table of `_unrevealed_keys`, which stays large.
        keys = self._pending_keys.get(name)
        return keys is not None and not (keys and any(key in self._unrevealed_keys for key in keys))

    def _is_deadline_closed(self) -> bool:
        deadline_ms = self._deadline_ms
        names = [
            name
            for name in self._storage.nodes
            if self._is_drained(name)
            and not any(a <= deadline_ms <= b for a, b in self._interruptions.get(name, ()))
        ]
        return self._is_quorum(names)

    def _get_silence(self, name: str, now_ms: int) -> Interval:
        """Return the interruption of a node that has lost whatever it has not logged."""
        start_ms = self._storage.nodes[name].heartbeat_ms
        start_ms = min(now_ms, start_ms + compute_heartbeat_lag_ms(self._parameters))
        may_resend = (
            self._delayed.has_reveals(name) and now_ms - start_ms < self._delayed.timeout_ms
        )
        if not (self._is_drained(name) or may_resend):
            start_ms = min(start_ms, self._deadline_ms)
        return start_ms, now_ms

    def _start_phase(self, phase: Phase, now_ms: int) -> None:
        self._phase = phase
        self._counted_until_ms = now_ms  # the end of the latest outage that moved this deadline
        self._outage_count = self._drain_idle_ms = self._cut_ms = 0
        self._interruptions: dict[str, list[Interval]] = {}
        self._pending_keys, self._is_in_outage = {}, False

    def _count_storage_outages(self, now_ms: int) -> None:
        """Count the outages that the reports show."""
        nodes, down_nodes = self._storage.nodes, self._get_down_nodes()
        are_abandoned = self._minority_ms > self._parameters.drain_timeout_ms
        # A silent majority may only be busy or lack the log, and still receive reveals.
        may_be_receiving = self._phase is Phase.REVEAL and not are_abandoned
        if may_be_receiving and not self._is_quorum(nodes.keys() - down_nodes):
            return
        outages = self._find_outages(now_ms, {})
        for start_ms, end_ms in outages:
            is_brief = end_ms - start_ms <= self._margin_ms < self._deadline_ms - end_ms
            if not (is_brief and self._phase is Phase.COMMIT):  # commits can still be repeated
                self._count_outage(ExtensionCause.NO_WRITE_QUORUM, (start_ms, end_ms), now_ms)
        recent_ms = now_ms - compute_heartbeat_lag_ms(self._parameters)
        self._is_in_outage = bool(outages) and outages[-1][1] > recent_ms
        if are_abandoned:
            self._absent_nodes |= down_nodes

    def _count_outage(self, cause: ExtensionCause, outage: Interval, previous_ms: int) -> None:
        """Stop the countdown for the new part of `outage`, and leave time to repeat a message.

        `previous_ms` is the time of the latest batch that could have closed the draw.
        """
        (start_ms, end_ms), parameters = outage, self._parameters
        if start_ms > self._deadline_ms or end_ms <= self._counted_until_ms:
            return
        self._outage_count += start_ms > self._counted_until_ms or not self._outage_count
        deadline_ms = self._deadline_ms + end_ms - max(start_ms, self._counted_until_ms)
        now_ms = max(end_ms, previous_ms)
        # Of several outages that are reported late, the first has moved the deadline past them all.
        deadline_ms = min(deadline_ms, max(self._deadline_ms, now_ms + self._window_ms))
        if self._outage_count > MAX_RETRY_PERIODS:
            deadline_ms = max(deadline_ms, now_ms + 1)
        elif self._phase is Phase.COMMIT or cause is ExtensionCause.LOG_OUTAGE:
            deadline_ms = max(deadline_ms, now_ms + parameters.failover_ms)
        else:  # partial uploads are lost, and the slowest need the whole window
            retry_ms = max(end_ms + parameters.reveal_window_ms, now_ms + self._margin_ms)
            deadline_ms = max(deadline_ms, retry_ms)
        self._counted_until_ms = end_ms
        self._move_deadlines(cause, deadline_ms - self._deadline_ms, previous_ms)

    def _restore_reveal_window(self, cause: ExtensionCause, now_ms: int) -> None:
        """No worker can reveal until the commits close, and the margin covers only a short wait."""
        if (delay_ms := now_ms + self._window_ms - self._deadline_ms) > self._margin_ms:
            self._move_deadlines(cause, delay_ms, now_ms)

    def _move_deadlines(self, cause: ExtensionCause, duration_ms: int, previous_ms: int) -> None:
        deadlines = self.deadlines
        names = ["send_by_ms", "reveal_deadline_ms"]
        if self._phase is Phase.COMMIT:
            is_draw_open = previous_ms <= deadlines.draw_deadline_ms
            names += ["commit_deadline_ms", *["draw_deadline_ms"] * is_draw_open]
        changes = {name: getattr(deadlines, name) + duration_ms for name in names}
        self.deadlines = replace(deadlines, **changes)
        self._durations_ms[self._phase, cause] += duration_ms
        self._pending_keys, self._drain_idle_ms, self._are_stops_credible = {}, 0, True
        self._cut_ms = 0
