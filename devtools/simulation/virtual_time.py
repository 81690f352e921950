"""Runs the clients' asyncio code on a clock that jumps to the next timer."""

import asyncio
import contextlib
import random
import selectors
from collections.abc import Coroutine
from types import SimpleNamespace
from typing import Any, TypeVar
from unittest.mock import patch

from hearthline.client import (
    failover,
    home_transport,
    node_order,
    retries,
    reveal_sender,
    storage_reveals,
)

ResultT = TypeVar("ResultT")

_MIN_STEP_S = 1e-6  # so that a loop which waits for a rounding error ends


class _VirtualSelector(selectors.SelectSelector):
    """Advances `time_s` instead of waiting. No descriptor is ever ready."""

    time_s = 0.0

    def select(self, timeout: float | None = None) -> list[tuple[selectors.SelectorKey, int]]:
        assert timeout is not None, "every task waits, and no timer is set"
        self.time_s += max(timeout, _MIN_STEP_S)
        return []


class _VirtualLoop(asyncio.SelectorEventLoop):
    def __init__(self) -> None:
        self._clock = _VirtualSelector()
        super().__init__(self._clock)

    def time(self) -> float:
        return self._clock.time_s


def run_in_virtual_time(coroutine: Coroutine[Any, Any, ResultT], rng: random.Random) -> ResultT:
    """Run `coroutine` from time 0. The clients' clock is the loop's, and they draw from `rng`."""
    with contextlib.ExitStack() as stack:
        runner = asyncio.Runner(debug=False, loop_factory=_VirtualLoop)
        clock = SimpleNamespace(monotonic=runner.get_loop().time)
        for module in (failover, home_transport, reveal_sender, storage_reveals):
            stack.enter_context(patch.object(module, "time", clock))
        for module in (node_order, retries):
            stack.enter_context(patch.object(module, "SYSTEM_RANDOM", rng))
        with runner:
            return runner.run(coroutine)
