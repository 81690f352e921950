"""The part of the report that follows the mean, the result and the model to every key."""

from collections import defaultdict
from collections.abc import Callable, Sequence

import msgspec

from hearthline.bench.events import RoundFetch, StageSeen
from hearthline.bench.history import History
from hearthline.bench.load_report import Report, compute_percentiles_s

SLOWEST_COUNT = 8  # keys, homes and machines that are listed


def summarize_delivery(history: History, round_number: int) -> Report:
    """Return when the keys reached each stage, and which of them were the slowest."""
    fetches = sorted(
        history.select_events(RoundFetch, round_number),
        key=lambda fetch: -(fetch.model_ms or fetch.result_ms),
    )
    keys = [fetch for fetch in fetches if fetch.worker_index is not None]
    stage_times_ms = defaultdict(list)
    for seen in history.select_events(StageSeen, round_number):
        stage_times_ms[seen.stage].append(seen.elapsed_ms)
    return {
        "deadline_to_stage_s": {
            stage: compute_percentiles_s(times_ms) for stage, times_ms in stage_times_ms.items()
        },
        "deadline_to_mean_s": compute_percentiles_s(fetch.mean_ms for fetch in keys),
        "deadline_to_result_s": compute_percentiles_s(fetch.result_ms for fetch in keys),
        "deadline_to_model_s": compute_percentiles_s(fetch.model_ms for fetch in keys),
        "deadline_to_next_round_s": compute_percentiles_s(fetch.opening_ms for fetch in keys),
        "delivery": {
            "all_keys": _summarize_group(keys),
            "probes": [
                msgspec.structs.asdict(fetch) for fetch in fetches if fetch.worker_index is None
            ],
            "slowest_keys": list(map(msgspec.structs.asdict, keys[:SLOWEST_COUNT])),
            "slowest_homes": _summarize_first_groups(keys, lambda fetch: fetch.first_home),
            "slowest_machines": _summarize_first_groups(keys, lambda fetch: fetch.machine_index),
        },
    }


def _summarize_first_groups(
    fetches: Sequence[RoundFetch], get_group: Callable[[RoundFetch], object]
) -> Report:
    groups = defaultdict(list)
    for fetch in fetches:
        groups[str(get_group(fetch))].append(fetch)
    return {name: _summarize_group(groups[name]) for name in list(groups)[:SLOWEST_COUNT]}


def _summarize_group(fetches: Sequence[RoundFetch]) -> Report:
    """Return counts, and the least, median and greatest time of each stage."""
    summary: Report = {
        "key_count": len(fetches),
        "moved_count": sum(fetch.first_home != fetch.last_home for fetch in fetches),
        "download_count": sum(fetch.is_model_downloaded for fetch in fetches),
    }
    for name in ("start_ms", "mean_ms", "result_ms", "model_ms"):
        if times_ms := sorted(filter(None, (getattr(fetch, name) for fetch in fetches))):
            summary[name] = [times_ms[0], times_ms[len(times_ms) // 2], times_ms[-1]]
    return summary
