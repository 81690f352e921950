"""Orderly shutdown of a node on SIGINT, SIGTERM or SIGHUP."""

import asyncio
import signal
from collections.abc import Callable, Coroutine
from typing import Any, TypeVar

ResultT = TypeVar("ResultT")


def run_until_signal(
    coroutine: Coroutine[Any, Any, ResultT],
    create_loop: Callable[[], asyncio.AbstractEventLoop] | None = None,
) -> ResultT | None:
    """Run `coroutine` in a new event loop. A termination signal cancels it and returns None."""

    async def run_task() -> ResultT | None:
        task = asyncio.create_task(coroutine)

        def cancel_once() -> None:
            if not task.cancelling():  # a second cancellation would interrupt the cleanup
                task.cancel()

        _add_signal_handlers(cancel_once)
        await asyncio.wait([task])
        return None if task.cancelled() else task.result()

    with asyncio.Runner(loop_factory=create_loop) as runner:
        return runner.run(run_task())


def _add_signal_handlers(callback: Callable[[], None]) -> None:
    loop, signal_numbers = asyncio.get_running_loop(), [signal.SIGINT, signal.SIGTERM]
    # Windows has no SIGHUP, and nohup ignores it.
    if hasattr(signal, "SIGHUP") and signal.getsignal(signal.SIGHUP) != signal.SIG_IGN:
        signal_numbers.append(signal.SIGHUP)
    for signal_number in signal_numbers:
        try:
            loop.add_signal_handler(signal_number, callback)
        except NotImplementedError:  # the event loops of Windows
            signal.signal(signal_number, lambda *_: loop.call_soon_threadsafe(callback))
