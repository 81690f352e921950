"""Compiles kernels when their module is imported, so that no request waits for the compiler."""

from collections.abc import Callable, Sequence
from typing import Any, TypeVar, cast

from numba import njit, types

KernelT = TypeVar("KernelT", bound=Callable[..., Any])


def build_input_type(item_type: Any, dimension_count: int = 1, *, is_aligned: bool = True) -> Any:
    """Return numba's type of a contiguous array that a kernel only reads."""
    return types.Array(item_type, dimension_count, "C", readonly=True, aligned=is_aligned)


def compile_kernel(signatures: Sequence[Any]) -> Callable[[KernelT], KernelT]:
    """Return a decorator that compiles `signatures` without the GIL, or loads numba's cache."""

    def compile_function(function: KernelT) -> KernelT:
        try:
            kernel = njit(list(signatures), nogil=True, cache=True)(function)
        except (RuntimeError, OSError):  # no cache directory is writable, or the disk is full
            kernel = njit(list(signatures), nogil=True)(function)
        return cast(KernelT, kernel)

    return compile_function
