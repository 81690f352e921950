"""Runs the etcd binary as a child process that cannot outlive the coordinator."""

import asyncio
import ctypes
import ipaddress
import os
import re
import shutil
import signal
import socket
import subprocess
import sys
from collections.abc import AsyncIterator
from contextlib import AbstractAsyncContextManager, asynccontextmanager, suppress
from pathlib import Path

from yarl import URL

from hearthline.coordinator.replication.certificates import Credentials
from hearthline.coordinator.replication.log import MAX_RECORD_SIZE
from hearthline.pool.config import CoordinatorConfig, EtcdConfig
from hearthline.protocol.errors import HearthlineError

QUOTA_SIZE = 8 * 2**30
LOOPBACK_HOST = "127.0.0.1"
WILDCARD_HOST = "0.0.0.0"
_PR_SET_PDEATHSIG = 1
# A recovery depends on how etcd starts, which differs between minor versions. A mismatch would
# show only after a loss of the quorum, so versions without a test run are refused.
MIN_PATCH_VERSIONS = {(3, 4): 16, (3, 5): 16}
_INSTALL_HINT = (
    "install etcd 3.5.16 or a later 3.5, or 3.4.16 or a later 3.4, or set etcd.binary in pool.toml"
)


class EtcdLauncher:
    """Starts etcd with the addresses and certificates of `coordinator`."""

    def __init__(
        self, config: EtcdConfig, coordinator: CoordinatorConfig, credentials: Credentials
    ) -> None:
        self._binary = find_binary(config.binary)
        self._options: dict[str, object] = {
            "name": coordinator.name,
            "advertise-client-urls": coordinator.etcd_client_url,
            "listen-client-urls": get_listen_url(coordinator.etcd_client_url),
            "listen-peer-urls": get_listen_url(coordinator.etcd_peer_url),
            "heartbeat-interval": config.heartbeat_ms,
            "election-timeout": config.election_ms,
            "pre-vote": "true",
            # The strict check refuses to add a learner while any other member is down.
            "strict-reconfig-check": "false",
            "max-request-bytes": MAX_RECORD_SIZE + 2**16,
            "quota-backend-bytes": QUOTA_SIZE,
            "snapshot-count": 2000,  # bounds the Raft entries in memory; the default is 100,000
            "max-wals": 2,
            "log-level": "error",
            # A multi-homed peer may connect from an address that it does not advertise.
            "experimental-peer-skip-client-san-verification": "true",
        }
        for prefix in ("", "peer-"):
            self._options |= {
                f"{prefix}cert-file": credentials.certificate_file,
                f"{prefix}key-file": credentials.key_file,
                f"{prefix}trusted-ca-file": credentials.authority_file,
                f"{prefix}client-cert-auth": "true",
            }

    def run_member(
        self, directory: Path, options: dict[str, str]
    ) -> AbstractAsyncContextManager[asyncio.subprocess.Process]:
        """Run a member on `directory` with the additional `options` while the context is open."""
        return self._run_process(directory, self._options | options)

    def run_isolated(
        self, directory: Path, options: dict[str, object], working_directory: Path
    ) -> AbstractAsyncContextManager[asyncio.subprocess.Process]:
        """Run etcd with only `options`. Without certificates, it cannot talk to any member."""
        return self._run_process(directory, options, working_directory, asyncio.subprocess.PIPE)

    @asynccontextmanager
    async def _run_process(
        self,
        directory: Path,
        options: dict[str, object],
        working_directory: Path | None = None,
        stderr: int | None = None,
    ) -> AsyncIterator[asyncio.subprocess.Process]:
        parent_id = os.getpid()
        libc = ctypes.CDLL(None)

        def set_parent_death_signal() -> None:
            libc.prctl(_PR_SET_PDEATHSIG, signal.SIGKILL)
            if os.getppid() != parent_id:
                os._exit(1)

        process = await asyncio.create_subprocess_exec(
            self._binary,
            f"--data-dir={directory}",
            "--logger=zap",
            *(f"--{name}={value}" for name, value in options.items()),
            cwd=working_directory,
            env=_build_environment(),
            stdin=asyncio.subprocess.DEVNULL,
            stderr=stderr,
            preexec_fn=set_parent_death_signal if sys.platform == "linux" else None,
        )
        try:
            yield process
        finally:
            if process.returncode is None:
                with suppress(ProcessLookupError):
                    os.kill(process.pid, signal.SIGKILL)
            await process.communicate()


def _build_environment() -> dict[str, str]:
    """Omit the variables that would override an option, or send peer traffic to a proxy."""
    return {
        name: value
        for name, value in os.environ.items()
        if not (name.startswith("ETCD_") or name.upper().endswith("_PROXY"))
        or name == "ETCD_UNSUPPORTED_ARCH"  # etcd 3.4 does not start on arm64 without it
    }


def find_binary(binary: str) -> str:
    """Return the first supported `binary` on PATH or in the interpreter's directory."""
    directories = [*os.get_exec_path(), os.path.dirname(sys.executable)]
    paths = filter(None, (shutil.which(binary, path=directory) for directory in directories))
    problems = []
    for path in dict.fromkeys(paths):
        if (problem := _describe_version_problem(path)) is None:
            return os.path.abspath(path)
        problems.append(problem)
    cause = " and ".join(problems) or f"{binary!r} is not on PATH"
    raise HearthlineError(f"several coordinators need etcd, but {cause}: {_INSTALL_HINT}")


def _describe_version_problem(path: str) -> str | None:
    result = subprocess.run([path, "--version"], capture_output=True, env=_build_environment())
    if not (match := re.search(rb"etcd Version: (\d+)\.(\d+)\.(\d+)", result.stdout)):
        output = (result.stdout + result.stderr)[:200]
        return f"{path} --version printed {output!r}"
    major, minor, patch = map(int, match.groups())
    if (major, minor) not in MIN_PATCH_VERSIONS or patch < MIN_PATCH_VERSIONS[major, minor]:
        return f"{path} is etcd {major}.{minor}.{patch}"
    return None


def get_listen_url(url: str) -> URL:
    """Return the URL to bind for `url`: its IP address if this machine has it, or all interfaces.

    Behind NAT, the address that the other coordinators use belongs to no local interface.
    """
    parsed = URL(url)
    if parsed.host == "localhost":
        return parsed.with_host(LOOPBACK_HOST)
    return parsed if _is_local_address(parsed.host or "") else parsed.with_host(WILDCARD_HOST)


def get_local_url(url: str) -> URL:
    """Return the URL of this machine's own listener for `url`. NAT may not route `url` back."""
    listen_url = get_listen_url(url)
    return listen_url.with_host(LOOPBACK_HOST) if listen_url.host == WILDCARD_HOST else listen_url


def _is_local_address(host: str) -> bool:
    try:
        family = socket.AF_INET6 if ipaddress.ip_address(host).version == 6 else socket.AF_INET
        with socket.socket(family) as probe_socket:
            probe_socket.bind((host, 0))
    except (ValueError, OSError):
        return False
    return True
