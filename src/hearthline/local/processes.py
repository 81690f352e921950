"""Named node processes on one machine."""

import contextlib
import pickle
import signal
import time
from collections.abc import Callable, Mapping
from pathlib import Path
from typing import Self

import psutil

from hearthline.local.fork_server import ForkServer, NodeSpec, signal_group
from hearthline.local.timing import STOP_TIMEOUT_S
from hearthline.protocol.errors import HearthlineError

_TORCH_MODULES = (
    "hearthline.model",  # pins the kernels, so it precedes torch
    "torch",
    # transformers imports these on first use, which would happen in every node after the fork.
    "transformers.models.auto.modeling_auto",
    "transformers.models.llama.modeling_llama",
    "peft",
)


class ProcessGroup:
    """Runs functions as named processes. None of them outlives `close` or the calling process.

    Signals reach a node's children too, such as a coordinator's etcd member. Methods block for
    milliseconds, except that the first `start_node` of each target waits for its imports.
    """

    def __init__(self, log_directory: Path, environment: Mapping[str, str] | None = None) -> None:
        """Nodes get the variables of `environment` in addition to those of this process."""
        self._environment = environment or {}
        log_directory.mkdir(parents=True, exist_ok=True)
        self._log_directory = log_directory
        self._servers: dict[tuple[bool, str], ForkServer] = {}  # by `uses_torch`, `session_name`
        self._specs: dict[str, tuple[ForkServer, NodeSpec]] = {}
        self._pids: dict[str, int] = {}  # of the nodes that have not been seen to exit
        self._exit_codes: dict[str, int] = {}

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception_info: object) -> None:
        self.close()

    @property
    def names(self) -> list[str]:
        """Every node that was ever started, in order."""
        return list(self._specs)

    def preload_torch(self) -> None:
        """Begin importing torch in the background, ahead of the first node that needs it."""
        self._get_server(uses_torch=True)

    def start_node(
        self,
        name: str,
        target: str,
        arguments: Mapping[str, object] | None = None,
        *,
        uses_torch: bool = False,
        niceness: int = 0,
        session_name: str = "",
    ) -> None:
        """Call `target` ("module:function") with picklable keyword `arguments` in a new process.

        A coroutine function runs until it returns or SIGTERM cancels it.
        Nodes share a POSIX session if they have the same `uses_torch` and `session_name`. With
        autogroups, Linux divides CPU time between sessions, and `niceness` counts only within one.
        """
        if name in self._pids and self.is_running(name):
            raise ValueError(f"node {name!r} is already running")
        pickled_arguments = pickle.dumps(dict(arguments or {}))
        spec = NodeSpec(name, target, pickled_arguments, self.get_log_path(name), niceness)
        self._specs[name] = (self._get_server(uses_torch, session_name), spec)
        self.restart_node(name)

    def set_session_niceness(self, name: str, niceness: int) -> None:
        """Set the CPU share of node `name`'s session against other sessions. Linux only."""
        Path(f"/proc/{self._pids[name]}/autogroup").write_text(str(niceness))

    def restart_node(self, name: str) -> None:
        """Kill node `name` if it is running, and start it with its last arguments."""
        self.kill_node(name)
        server, spec = self._specs[name]
        self._pids[name] = server.fork_node(spec)
        self._exit_codes.pop(name, None)

    def kill_node(self, name: str) -> None:
        """Crash node `name` with SIGKILL, and wait until its ports and files are released."""
        if self.is_running(name):
            children = _list_descendants(self._pids[name])
            self._send_signal(name, signal.SIGKILL)
            _wait_until(
                lambda: not self.is_running(name) and not any(map(is_process_alive, children))
            )

    def stop_node(self, name: str) -> None:
        """Send SIGTERM to node `name`, and kill it if it still runs after STOP_TIMEOUT_S."""
        self._terminate_nodes([name])
        self.kill_node(name)

    def pause_node(self, name: str) -> None:
        """Suspend node `name` with SIGSTOP."""
        self._send_signal(name, signal.SIGSTOP)

    def resume_node(self, name: str) -> None:
        """Continue node `name` with SIGCONT."""
        self._send_signal(name, signal.SIGCONT)

    def is_running(self, name: str) -> bool:
        """Return whether node `name` exists as a process, paused or not."""
        return name in self._pids and name not in self.get_exit_codes()

    def get_pid(self, name: str) -> int:
        """Return the PID of the running node `name`."""
        return self._pids[name]

    def get_log_path(self, name: str) -> Path:
        """Return the file to which node `name` appends its stdout and stderr."""
        return self._log_directory / f"{name}.log"

    def get_exit_codes(self) -> dict[str, int]:
        """Return the exit code of each node that is not running; -N means signal N."""
        exit_codes: dict[int, int] = {}
        used_servers = {server for server, _ in self._specs.values()}  # others may be importing
        for server in used_servers.intersection(self._servers.values()):
            exit_codes |= server.collect_exit_codes()
        for name in [name for name, pid in self._pids.items() if pid in exit_codes]:
            self._exit_codes[name] = exit_codes[self._pids.pop(name)]
        return dict(self._exit_codes)

    def check_exit_codes(self) -> None:
        """Raise HearthlineError, with the end of its log, if a node exited with an error."""
        for name, exit_code in self.get_exit_codes().items():
            if exit_code > 0:
                path = self.get_log_path(name)
                tail = "\n".join(path.read_text(errors="replace").splitlines()[-15:])
                raise HearthlineError(f"{name} exited with code {exit_code}; {path} ends:\n{tail}")

    def close(self) -> None:
        """Stop every node and its children."""
        servers = list(self._servers.values())
        descendants = [child for server in servers for child in _list_descendants(server.pid)]
        try:
            with contextlib.suppress(HearthlineError):
                self._terminate_nodes(list(self._pids))
        finally:
            for name in self._pids:
                self._send_signal(name, signal.SIGKILL)
            self._pids.clear()
            self._servers.clear()
            for server in servers:
                server.close()
        _wait_until(lambda: not any(map(is_process_alive, descendants)), STOP_TIMEOUT_S)

    def _get_server(self, uses_torch: bool, session_name: str = "") -> ForkServer:
        if (key := (uses_torch, session_name)) not in self._servers:
            modules = _TORCH_MODULES if uses_torch else ()
            self._servers[key] = ForkServer(modules, self._environment)
        return self._servers[key]

    def _send_signal(self, name: str, signal_number: int) -> None:
        if name not in self._specs:
            raise KeyError(f"no node is named {name!r}")
        if name in self._pids:
            signal_group(self._pids[name], signal_number)

    def _terminate_nodes(self, names: list[str]) -> None:
        for name in names:
            self._send_signal(name, signal.SIGTERM)
            self.resume_node(name)
        _wait_until(lambda: self.get_exit_codes().keys() >= set(names), STOP_TIMEOUT_S)


def _list_descendants(pid: int) -> list[psutil.Process]:
    try:
        return psutil.Process(pid).children(recursive=True)
    except psutil.NoSuchProcess:
        return []


def is_process_alive(process: psutil.Process) -> bool:
    """Return whether a thread of `process` has not exited, and so may hold its files and ports."""
    try:
        return process.is_running() and (
            process.status() != psutil.STATUS_ZOMBIE  # the status of the main thread only
            or process.num_threads() > 1
        )
    except psutil.NoSuchProcess:
        return False


def _wait_until(predicate: Callable[[], bool], timeout_s: float = float("inf")) -> None:
    deadline = time.monotonic() + timeout_s
    while not predicate() and time.monotonic() < deadline:
        time.sleep(0.005)
