"""An executor with one child process, whose death is noticed at any point of a call.

`ProcessPoolExecutor` keeps the write end of its result pipe open, and so waits forever for the
rest of a result whose sender was killed.
"""

import contextlib
import multiprocessing
import traceback
from collections.abc import Callable
from concurrent.futures import Executor, Future, ThreadPoolExecutor
from concurrent.futures.process import BrokenProcessPool
from functools import partial
from multiprocessing.connection import Connection
from typing import Any


class ChildProcess(Executor):
    """Runs calls in order in a process, which the first call starts with `initialize`."""

    def __init__(self, initialize: Callable[[], None]) -> None:
        context = multiprocessing.get_context("spawn")
        call_reader, self._calls = context.Pipe(duplex=False)
        self._results, result_writer = context.Pipe(duplex=False)
        self._child_ends = call_reader, result_writer
        self._process = context.Process(
            target=_serve_calls, args=(initialize, *self._child_ends), daemon=True
        )
        self._thread = ThreadPoolExecutor(1)

    def submit(self, function: Callable[..., Any], /, *args: Any, **kwargs: Any) -> Future[Any]:
        """Schedule the picklable `function`. It raises BrokenProcessPool if the process dies."""
        return self._thread.submit(self._send_call, partial(function, *args, **kwargs))

    def shutdown(self, wait: bool = True, *, cancel_futures: bool = False) -> None:
        """End the process after all submitted calls, also with `cancel_futures`."""
        with contextlib.suppress(RuntimeError):  # it is already shut down
            self._thread.submit(self._calls.close)
        self._thread.shutdown(wait)

    def _send_call(self, call: Callable[[], Any]) -> Any:
        try:
            if self._process.pid is None:
                self._process.start()
                for connection in self._child_ends:
                    connection.close()
            self._calls.send(call)
            result, exception = self._results.recv()
        except (EOFError, OSError) as error:
            raise BrokenProcessPool from error
        if exception is not None:
            raise exception
        return result


def _serve_calls(initialize: Callable[[], None], calls: Connection, results: Connection) -> None:
    initialize()
    with contextlib.suppress(EOFError, OSError):  # the parent has closed its ends
        while True:
            results.send(_run_call(calls.recv()))


def _run_call(call: Callable[[], Any]) -> tuple[Any, Exception | None]:
    try:
        return call(), None
    except Exception as error:
        error.add_note(traceback.format_exc())
        return None, error
