"""Settings of the C library's allocator."""

import ctypes
import platform

_M_TRIM_THRESHOLD, _M_MMAP_MAX, _M_ARENA_MAX = -1, -4, -8
_MAX_UNUSED_SIZE = 2**30


def keep_freed_memory() -> None:
    """Make glibc reuse freed buffers of any size, instead of mapping new pages for each.

    Logits and adapters need large buffers. In a virtual machine, their page faults can cost as
    much as the model passes.
    """
    if platform.libc_ver()[0] == "glibc":
        options = {_M_ARENA_MAX: 1, _M_MMAP_MAX: 0, _M_TRIM_THRESHOLD: _MAX_UNUSED_SIZE}
        for option, value in options.items():
            ctypes.CDLL(None).mallopt(option, value)


def release_freed_memory() -> None:
    """Return the buffers that `keep_freed_memory` has kept, once a phase no longer needs them."""
    if platform.libc_ver()[0] == "glibc":
        ctypes.CDLL(None).malloc_trim(0)
