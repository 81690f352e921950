"""Orderly shutdown of a node on SIGINT, SIGTERM or SIGHUP."""

import asyncio
import logging
import os
import signal
import subprocess
import time
from collections.abc import Callable, Coroutine, Sequence
from typing import Any, TypeVar

from hearthline.timing import POLL_INTERVAL_S

ResultT = TypeVar("ResultT")

_logger = logging.getLogger(__name__)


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
    """Run `commands`, pass termination signals on to them, and return the first failure's code.

    A failure sends SIGTERM to the others, so that a supervisor of this process restarts them all.
    """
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
    exit_code, running = 0, dict(enumerate(children, 1))
    while running:
        time.sleep(POLL_INTERVAL_S)
        for index, child in list(running.items()):
            if (code := child.poll()) is None:
                continue
            del running[index]
            if code and -code not in signal_numbers:
                cause = f"exit code {code}" if code > 0 else _describe_signal(-code)
                _logger.error("process %d has ended with %s; stopping the others", index, cause)
                exit_code = exit_code or max(1, code)
                forward_signal(signal.SIGTERM, None)
    return exit_code


def _describe_signal(number: int) -> str:
    return next((item.name for item in signal.Signals if item == number), f"signal {number}")
