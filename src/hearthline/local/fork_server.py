"""A single-threaded process that imports modules once and forks nodes that share its memory.

Each node leads its own process group, which includes its children. When the owner's connection
closes, for example because the owner was killed, the server kills every group and exits.
"""

import contextlib
import ctypes
import gc
import importlib
import inspect
import os
import pickle
import pkgutil
import signal
import subprocess
import sys
import threading
import traceback
from collections.abc import Mapping, Sequence
from multiprocessing.connection import Connection, Pipe
from pathlib import Path
from typing import Any, NamedTuple, NoReturn

from hearthline.local.signals import run_until_signal
from hearthline.protocol.errors import HearthlineError
from hearthline.service.logs import configure_logging

_PR_SET_CHILD_SUBREAPER = 36
# Thread pools do not survive a fork, so the server must not create any.
_SINGLE_THREAD_ENVIRONMENT = {
    "OMP_NUM_THREADS": "1",
    "OPENBLAS_NUM_THREADS": "1",
    "MKL_NUM_THREADS": "1",
    "TOKENIZERS_PARALLELISM": "false",
}


class NodeSpec(NamedTuple):
    """What one node process runs."""

    name: str
    target: str  # "module:function"
    pickled_arguments: bytes  # keyword arguments
    log_path: Path
    niceness: int


class ForkServer:
    """The owner's handle of a server that imports `preloaded_modules` in the background."""

    def __init__(self, preloaded_modules: Sequence[str], environment: Mapping[str, str]) -> None:
        self._lock = threading.Lock()
        self._connection, server_end = Pipe()
        with server_end:
            source = f"from {__name__} import serve_requests; serve_requests({server_end.fileno()})"
            self._process = subprocess.Popen(
                [sys.executable, "-P", "-c", source],  # -P: no imports from the working directory
                env=os.environ
                | dict(environment)
                | _SINGLE_THREAD_ENVIRONMENT
                | {"PYTHONPATH": os.pathsep.join(sys.path)},
                pass_fds=[server_end.fileno()],
                stdin=subprocess.DEVNULL,
                stdout=subprocess.DEVNULL,
                start_new_session=True,  # a terminal's Ctrl-C reaches only the owner
            )
        self.pid = self._process.pid
        self._connection.send(tuple(preloaded_modules))

    def fork_node(self, spec: NodeSpec) -> int:
        """Start a node and return its PID."""
        return int(self._send_request(spec))

    def collect_exit_codes(self) -> dict[int, int]:
        """Return the exit code by PID of each node that exited since the last call."""
        return dict(self._send_request(None))

    def close(self) -> None:
        """Kill the remaining nodes and wait for the server to exit."""
        self._connection.close()
        self._process.terminate()  # effective only while the server is still importing
        self._process.wait()

    def _send_request(self, request: NodeSpec | None) -> Any:
        with self._lock:
            try:
                self._connection.send(request)
                return self._connection.recv()
            except (EOFError, OSError) as error:
                raise HearthlineError(f"the fork server with PID {self.pid} exited") from error
            except KeyboardInterrupt:
                self._connection.close()  # the unread response would answer the next request
                raise


def signal_group(pid: int, signal_number: int) -> None:
    """Send `signal_number` to the process group that `pid` leads, if it has any member."""
    with contextlib.suppress(ProcessLookupError, PermissionError):
        os.killpg(pid, signal_number)


def serve_requests(file_descriptor: int) -> NoReturn:
    """Answer the requests of a `ForkServer` until its connection closes."""
    connection = Connection(file_descriptor)
    for module in connection.recv():
        importlib.import_module(module)
    signal.signal(signal.SIGTERM, signal.SIG_IGN)
    if sys.platform == "linux":  # PID 1 of a container may never reap a killed node's children
        ctypes.CDLL(None).prctl(_PR_SET_CHILD_SUBREAPER, ctypes.c_ulong(1))
    pids: set[int] = set()
    try:
        with contextlib.suppress(EOFError, ConnectionError):
            while True:
                spec = connection.recv()
                if spec is None:
                    connection.send(_reap_nodes(pids))
                else:
                    pids.add(pid := _fork_node(spec, connection))
                    connection.send(pid)
    finally:
        for pid in pids:
            signal_group(pid, signal.SIGKILL)
        for pid in pids:
            os.waitpid(pid, 0)
    os._exit(0)


def _reap_nodes(pids: set[int]) -> dict[int, int]:
    exit_codes = {}
    with contextlib.suppress(ChildProcessError):
        while True:
            pid, wait_status = os.waitpid(-1, os.WNOHANG)
            if pid == 0:
                break
            if pid in pids:  # otherwise, an orphaned child of a node
                pids.remove(pid)
                signal_group(pid, signal.SIGKILL)
                exit_codes[pid] = os.waitstatus_to_exitcode(wait_status)
    return exit_codes


def _fork_node(spec: NodeSpec, connection: Connection) -> int:
    with contextlib.suppress(Exception):  # the node repeats a failed import and logs the error
        pkgutil.resolve_name(spec.target)
    gc.freeze()  # a collection in the node would otherwise copy every shared page
    pid = os.fork()
    if pid == 0:
        connection.close()
        _run_node(spec)
    with contextlib.suppress(ProcessLookupError):
        os.setpgid(pid, pid)  # both sides set the group, so neither can run ahead of it
    return pid


def _run_node(spec: NodeSpec) -> NoReturn:
    exit_code = 1
    try:
        os.setpgid(0, 0)
        os.nice(spec.niceness)
        signal.signal(signal.SIGTERM, signal.SIG_DFL)
        with spec.log_path.open("ab") as log_file:
            os.dup2(log_file.fileno(), sys.stdout.fileno())
            os.dup2(log_file.fileno(), sys.stderr.fileno())
        configure_logging(spec.name)
        result = pkgutil.resolve_name(spec.target)(**pickle.loads(spec.pickled_arguments))
        if inspect.iscoroutine(result):
            run_until_signal(result)
        exit_code = 0
    except BaseException:
        traceback.print_exc()
    finally:
        with contextlib.suppress(OSError):
            sys.stdout.flush()
        os._exit(exit_code)
