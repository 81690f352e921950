"""Compiles kernels when their module is imported, so that no request waits for the compiler."""

from collections.abc import Callable, Sequence
from contextlib import suppress
from typing import Any, TypeVar, cast

from numba import config, njit, types
from numba.core.caching import FunctionCache

KernelT = TypeVar("KernelT", bound=Callable[..., Any])

# Under NUMBA_DISABLE_JIT, NumPy would not widen small integers, so kernels would give wrong values.
config.DISABLE_JIT = False  # type: ignore[attr-defined]


def build_input_type(item_type: Any, dimension_count: int = 1, *, is_aligned: bool = True) -> Any:
    """Return numba's type of a contiguous array that a kernel only reads."""
    return types.Array(item_type, dimension_count, "C", readonly=True, aligned=is_aligned)


def compile_kernel(signatures: Sequence[Any]) -> Callable[[KernelT], KernelT]:
    """Return a decorator that compiles `signatures` without the GIL, or loads numba's cache."""

    def compile_function(function: KernelT) -> KernelT:
        compile_cached = njit(list(signatures), nogil=True, cache=True)
        with suppress(Exception):  # unpickling a damaged cache can raise anything
            return cast(KernelT, compile_cached(function))
        with suppress(RuntimeError, OSError):  # no cache directory is writable, or the disk is full
            FunctionCache(function).flush()  # type: ignore[no-untyped-call]
            return cast(KernelT, compile_cached(function))
        return cast(KernelT, njit(list(signatures), nogil=True)(function))

    return compile_function
