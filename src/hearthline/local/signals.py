"""Orderly shutdown of a node on SIGINT, SIGTERM or SIGHUP."""

import asyncio
import os
import signal
import subprocess
from collections.abc import Callable, Coroutine, Sequence
from typing import Any, TypeVar

ResultT = TypeVar("ResultT")


def run_until_signal(
    coroutine: Coroutine[Any, Any, ResultT],
    create_loop: Callable[[], asyncio.AbstractEventLoop] | None = None,
    request_stop: Callable[[], None] | None = None,
) -> ResultT | None:
    """Run `coroutine` in a new event loop. A termination signal cancels it and returns None.

    With `request_stop`, only SIGINT does: the other signals call that function instead.
    """

    async def run_task() -> ResultT | None:
        task = asyncio.create_task(coroutine)

        def cancel_once() -> None:
            if not task.cancelling():  # a second cancellation would interrupt the cleanup
                task.cancel()

        for number in _list_signal_numbers():
            callback = None if number == signal.SIGINT else request_stop
            _add_signal_handler(number, callback or cancel_once)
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


def _add_signal_handler(signal_number: int, callback: Callable[[], None]) -> None:
    loop = asyncio.get_running_loop()
    try:
        loop.add_signal_handler(signal_number, callback)
    except NotImplementedError:  # the event loops of Windows
        signal.signal(signal_number, lambda *_: loop.call_soon_threadsafe(callback))


def run_child_processes(commands: Sequence[Sequence[str]]) -> int:
    """Run `commands`, pass termination signals on to them, and return the first failure's code."""
    children: list[subprocess.Popen[bytes]] = []
    signal_numbers: list[int] = []

    def forward_signal(number: int, _: object) -> None:
        signal_numbers.append(number)
        for child in children:
            child.send_signal(number)

    for number in _list_signal_numbers():
        signal.signal(number, forward_signal)
    for command in commands:
        if not signal_numbers:
            children.append(subprocess.Popen(command))
            if signal_numbers:  # it arrived while the child started
                children[-1].send_signal(signal_numbers[-1])
    codes = [child.wait() for child in children]
    return next((max(1, code) for code in codes if code and -code not in signal_numbers), 0)
