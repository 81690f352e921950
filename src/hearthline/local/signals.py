"""Orderly shutdown of a node on SIGINT, SIGTERM or SIGHUP."""

import asyncio
import os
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


def exit_on_signal() -> None:
    """Make a termination signal exit with 0 until `run_until_signal` starts, as during imports."""
    for signal_number in _list_signal_numbers():
        signal.signal(signal_number, lambda *_: os._exit(0))


def _list_signal_numbers() -> list[signal.Signals]:
    signal_numbers = [signal.SIGINT, signal.SIGTERM]
    # Windows has no SIGHUP, and nohup ignores it.
    if hasattr(signal, "SIGHUP") and signal.getsignal(signal.SIGHUP) != signal.SIG_IGN:
        signal_numbers.append(signal.SIGHUP)
    return signal_numbers


def _add_signal_handlers(callback: Callable[[], None]) -> None:
    loop = asyncio.get_running_loop()
    for signal_number in _list_signal_numbers():
        try:
            loop.add_signal_handler(signal_number, callback)
        except NotImplementedError:  # the event loops of Windows
            signal.signal(signal_number, lambda *_: loop.call_soon_threadsafe(callback))
