"""Event-loop primitives that every role shares."""

import asyncio
from collections.abc import AsyncIterator, Awaitable, Callable, Iterable
from contextlib import asynccontextmanager, suppress
from typing import TypeVar

ItemT = TypeVar("ItemT")

_Result = TypeVar("_Result")


class Notifier:
    """Wakes the tasks that wait for some state to change. Unlike a `Condition`, it has no lock."""

    def __init__(self) -> None:
        self._event = asyncio.Event()

    def notify_all(self) -> None:
        """Make every waiting task check its predicate again."""
        self._event.set()
        self._event.clear()

    async def wait_until(
        self, predicate: Callable[[], object], timeout_s: float | None = None
    ) -> bool:
        """Return True once `predicate` holds, or False after `timeout_s`."""
        with suppress(TimeoutError):
            async with asyncio.timeout(timeout_s):
                while not predicate():
                    await self._event.wait()
                return True
        return False


@asynccontextmanager
async def open_task_group() -> AsyncIterator[asyncio.TaskGroup]:
    """Yield a task group that raises its first error, instead of an `ExceptionGroup`."""
    try:
        async with asyncio.TaskGroup() as tasks:
            yield tasks
    except ExceptionGroup as group:
        error: Exception = group
        while isinstance(error, ExceptionGroup):
            error = error.exceptions[0]
        raise error from error.__cause__


async def run_concurrently(
    operation: Callable[[ItemT], Awaitable[object]], items: Iterable[ItemT], concurrency: int
) -> bool:
    """Return whether `operation` is true for all `items`. An exception cancels the others."""
    remaining_items = iter(items)

    async def process_items() -> bool:
        return all([await operation(item) for item in remaining_items])

    async with open_task_group() as group:
        tasks = [group.create_task(process_items()) for _ in range(concurrency)]
    return all(task.result() for task in tasks)


async def run_with_timeout(awaitable: Awaitable[_Result], timeout_s: float) -> _Result:
    """Unlike `asyncio.wait_for` of Python 3.11, this never drops a cancellation of the caller."""
    async with asyncio.timeout(timeout_s):
        return await awaitable
