"""The part of the report that counts refused reveals, and traces the slow ones."""

import math
from collections import Counter
from collections.abc import Sequence
from itertools import chain

from hearthline.bench.events import ACKNOWLEDGED, FinalRound, RevealAttempt
from hearthline.bench.history import History
from hearthline.bench.load_report import Report, compute_percentiles_s

MAX_TRACED_REVEALS = 40  # of the refused ones, and of the acknowledged ones

_Sends = list[tuple[float, float, int]]  # sorted: start time, ms on an idle link, worker index


def summarize_reveals(
    history: History, final: FinalRound, reveals: Sequence[RevealAttempt]
) -> Report:
    """Summarize the `reveals` that followed the protocol in the round of `final`."""
    deadline_ms = final.header.deadlines.reveal_deadline_ms
    serial_ms: dict[int, float] = {}
    shared_ms: dict[int, float] = {}
    machine_indexes: dict[int, int] = {}
    for machine_index, sends in enumerate(_list_sends(history, final.header.round_number)):
        serial_ms |= _compute_serial_ends_ms(sends)
        shared_ms |= _compute_shared_ends_ms(sends)
        machine_indexes |= {index: machine_index for *_, index in sends}

    def describe_reveal(reveal: RevealAttempt) -> str:
        index, start_ms = reveal.worker_index, reveal.scheduled_pool_ms - deadline_ms
        return (
            f"machine {machine_indexes.get(index)} at {start_ms}+{reveal.lag_ms} ms, "
            f"link until {shared_ms[index] - deadline_ms:.0f}: {reveal.outcome} after "
            f"{reveal.latency_ms} ms; {reveal.stages_ms}; {', '.join(reveal.trace)}"
        )

    reveals = sorted(reveals, key=lambda reveal: -reveal.latency_ms)
    acknowledged = [reveal for reveal in reveals if reveal.outcome == ACKNOWLEDGED]
    refused = [reveal for reveal in reveals if reveal.outcome != ACKNOWLEDGED]
    timely = [reveal for reveal in refused if serial_ms[reveal.worker_index] <= deadline_ms]
    burst = [reveal for reveal in reveals if reveal.is_in_burst] or reveals
    burst_latency = compute_percentiles_s(reveal.latency_ms for reveal in burst)
    slowest = acknowledged[: math.ceil(len(acknowledged) / 100)]
    return {
        "reveal_outcomes": dict(Counter(reveal.outcome for reveal in reveals)),
        "timely_reveal_refused_count": len(timely),
        # Those of the count above that other keys of their machine delayed past the deadline.
        "shared_uplink_refused_count": sum(
            shared_ms[reveal.worker_index] > deadline_ms for reveal in timely
        ),
        "late_sent_reveal_count": len(refused) - len(timely),
        "reveal_ack_p99_s": burst_latency["p99"],
        "burst_reveal_ack_s": burst_latency,
        "reveal_ack_s": compute_percentiles_s(reveal.latency_ms for reveal in reveals),
        "reveal_send_lag_s": compute_percentiles_s(reveal.lag_ms for reveal in reveals),
        "slowest_percent_reveal_stages_s": {
            stage: compute_percentiles_s(reveal.stages_ms.get(stage) for reveal in slowest)
            for stage in dict.fromkeys(chain(*(reveal.stages_ms for reveal in slowest)))
        },
        "refused_reveals": list(map(describe_reveal, refused[:MAX_TRACED_REVEALS])),
        "slowest_reveals": list(map(describe_reveal, acknowledged[:MAX_TRACED_REVEALS])),
    }


def _list_sends(history: History, round_number: int) -> list[_Sends]:
    """Return the uploads of each machine."""
    plan = history.plan
    bytes_per_ms = (plan.scenario.link_mbit_s or math.inf) * 1000 / 8
    sends = {
        reveal.worker_index: (reveal.scheduled_pool_ms + reveal.lag_ms, reveal.size / bytes_per_ms)
        for reveal in history.select_events(RevealAttempt, round_number)
    }
    groups = (chain(*map(plan.get_worker_indexes, item.generators)) for item in plan.machines)
    return [sorted((*sends[index], index) for index in sends.keys() & group) for group in groups]


def _compute_serial_ends_ms(sends: _Sends) -> dict[int, float]:
    """Return when each worker's upload ends if the link carries one at a time, in order."""
    ends_ms, end_ms = {}, 0.0
    for start_ms, duration_ms, index in sends:
        ends_ms[index] = end_ms = max(end_ms, start_ms) + duration_ms
    return ends_ms


def _compute_shared_ends_ms(sends: _Sends) -> dict[int, float]:
    """Return when each worker's upload ends if concurrent ones share the link equally."""
    ends_ms, now_ms = {}, 0.0
    remaining_ms: dict[int, float] = {}
    for start_ms, duration_ms, index in [*sends, (math.inf, 0.0, -1)]:
        while remaining_ms:
            first = min(remaining_ms, key=remaining_ms.__getitem__)
            share_ms = min(remaining_ms[first], (start_ms - now_ms) / len(remaining_ms))
            now_ms += share_ms * len(remaining_ms)
            remaining_ms = {other: value - share_ms for other, value in remaining_ms.items()}
            if remaining_ms[first] > 0:
                break
            del remaining_ms[first]
            ends_ms[first] = now_ms
        now_ms, remaining_ms[index] = start_ms, duration_ms
    return ends_ms
