"""A parallel map whose child processes inherit the model and the round's state by forking."""

import multiprocessing
from collections.abc import Callable, Sequence
from concurrent.futures import ProcessPoolExecutor
from typing import Any, TypeVar

ItemT = TypeVar("ItemT")
ResultT = TypeVar("ResultT")

_run_job: Callable[[int], Any]


def _set_job(job: Callable[[int], Any]) -> None:
    global _run_job
    _run_job = job


def _call_job(index: int) -> Any:
    return _run_job(index)


def map_forked(
    function: Callable[[ItemT], ResultT], items: Sequence[ItemT], process_count: int
) -> list[ResultT]:
    """Return `function(item)` for each of `items`. Only the results are pickled.

    With a `process_count` above 1, the caller's PyTorch thread count must be 1.
    """
    if min(process_count, len(items)) <= 1:
        return [function(item) for item in items]
    with ProcessPoolExecutor(
        min(process_count, len(items)),
        multiprocessing.get_context("fork"),
        _set_job,
        (lambda index: function(items[index]),),
    ) as executor:
        return list(executor.map(_call_job, range(len(items))))
