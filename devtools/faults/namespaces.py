"""Linux namespace calls, and the system tools that configure virtual hosts."""

import ctypes
import os
import subprocess
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

from hearthline.protocol.errors import HearthlineError

_CLONE_NEWTIME = 0x0000_0080
_CLONE_FS = 0x0000_0200
_CLONE_NEWNS = 0x0002_0000
_CLONE_NEWNET = 0x4000_0000


def run_command(*arguments: str | Path, input_text: str = "") -> None:
    """Run a system tool and raise its error output if it fails."""
    try:
        subprocess.run(arguments, input=input_text, capture_output=True, text=True, check=True)
    except FileNotFoundError as error:
        raise HearthlineError(f"virtual hosts need the command {arguments[0]}") from error
    except subprocess.CalledProcessError as error:
        raise HearthlineError(f"{arguments[0]} failed: {error.stderr.strip()}") from error


def enter_namespace(file_descriptor: int) -> None:
    """Move the calling thread into the namespace of `file_descriptor`."""
    _call_libc("setns", file_descriptor, 0)


def advance_monotonic_clock(offset_s: int) -> None:
    """Add `offset_s` to the monotonic clock of this single-threaded process and its children."""
    _call_libc("unshare", _CLONE_NEWTIME)
    Path("/proc/self/timens_offsets").write_text(f"monotonic {offset_s} 0")
    with open("/proc/self/ns/time_for_children") as namespace:
        enter_namespace(namespace.fileno())


@contextmanager
def isolate_thread() -> Iterator[None]:
    """Give the calling thread, and all that it starts, a private network and mount table.

    The kernel removes their links and mounts when the last such process exits, even on a crash.
    """
    working_directory = Path.cwd()
    with open("/proc/thread-self/ns/net") as network, open("/proc/thread-self/ns/mnt") as mounts:
        _call_libc("unshare", _CLONE_NEWNET | _CLONE_NEWNS)
        try:
            run_command("mount", "--make-rprivate", "/")
            yield
        finally:
            enter_namespace(network.fileno())
            # setns refuses while another thread, even an exiting one, shares the root directory.
            _call_libc("unshare", _CLONE_FS)
            enter_namespace(mounts.fileno())
            os.chdir(working_directory)


def _call_libc(name: str, *arguments: int) -> None:
    if getattr(ctypes.CDLL(None, use_errno=True), name)(*arguments) != 0:
        reason = os.strerror(ctypes.get_errno())
        raise HearthlineError(f"virtual hosts need root on Linux; {name} failed: {reason}")
