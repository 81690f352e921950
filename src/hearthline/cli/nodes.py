"""Commands that run one node: coordinator, storage, validator and worker."""

import gc
import logging
import os
import sys
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer

from hearthline.cli.options import (
    CacheDirectoryOption,
    DirectoryOption,
    PoolArgument,
    PoolIdOption,
    UrlArgument,
    get_default_directory,
    parse_pool_id,
    split_urls,
)
from hearthline.cli.output import ExitCode, escape_text, print_json
from hearthline.cli.worker_check import print_machine_check

if TYPE_CHECKING:
    from hearthline.protocol.entries import NodeRole

ServerNameArgument = Annotated[
    str | None, typer.Argument(metavar="NAME", help="The node's name; --token implies it.")
]
JoinOption = Annotated[
    str | None,
    typer.Option(
        "--join",
        metavar="URL",
        envvar="HEARTHLINE_JOIN_URL",
        help="First fetch POOL from the running pool at this URL.",
    ),
]
TokenOption = Annotated[
    str | None, typer.Option(envvar="HEARTHLINE_JOIN_TOKEN", help="The operator's join token.")
]
DataDirectoryOption = Annotated[
    Path | None, typer.Option(help="Directory of the node's data.  [default: POOL/nodes/NAME]")
]
ListenOption = Annotated[
    str | None, typer.Option(metavar="HOST:PORT", help="Serve /healthz and /metrics here.")
]
DeviceOption = Annotated[
    str, typer.Option(help="A torch device, such as cuda:0; only cpu is tested.")
]
JsonLogsOption = Annotated[bool, typer.Option("--json", help="Log JSON lines instead of text.")]

_logger = logging.getLogger(__name__)


class _TextFormatter(logging.Formatter):
    def formatMessage(self, record: logging.LogRecord) -> str:
        level = "" if record.levelno == logging.INFO else f"{record.levelname.lower()}: "
        label = f"{record.label}: " if hasattr(record, "label") else ""
        message = escape_text(label + level + record.getMessage())
        return f"{self.formatTime(record, '%H:%M:%S')} {message}"


def _configure_logging(role: str, as_json: bool = True, label: str | None = None) -> None:
    from hearthline.service import configure_logging

    configure_logging(role)
    handler = logging.getLogger().handlers[0]
    if not as_json:
        handler.setFormatter(_TextFormatter())
    if label:

        def add_label(record: logging.LogRecord) -> bool:
            record.label = label
            return True

        handler.addFilter(add_label)


def _resolve_server_name(
    role: "NodeRole", pool_path: Path, name: str | None, url: str | None, token: str | None
) -> str:
    """Return the node's name, after the join that `url` and `token` ask for."""
    if url is None and token is None and name is not None:
        return name
    if url is None or token is None:
        raise typer.BadParameter("give NAME, or both --join and --token")
    urls = split_urls(url)

    from hearthline.local.signals import run_until_signal
    from hearthline.operations.join import join_machine
    from hearthline.operations.join_tokens import parse_join_token

    name = run_until_signal(join_machine(pool_path, role, urls, parse_join_token(token), name))
    if name is None:
        raise typer.Exit
    return name


def start_coordinator(
    pool_path: PoolArgument,
    name: ServerNameArgument = None,
    data_directory: DataDirectoryOption = None,
    join_url: JoinOption = None,
    token: TokenOption = None,
) -> None:
    """Run one coordinator."""
    from hearthline.local.coordinator import run_coordinator_process
    from hearthline.pool.directory import PoolDirectory

    _configure_logging("coordinator")
    name = _resolve_server_name("coordinator", pool_path, name, join_url, token)
    run_coordinator_process(PoolDirectory(pool_path), name, data_directory)


def start_storage(
    pool_path: PoolArgument,
    name: ServerNameArgument = None,
    data_directory: DataDirectoryOption = None,
    join_url: JoinOption = None,
    token: TokenOption = None,
) -> None:
    """Run one storage node, with its process_count processes."""
    os.environ["OPENBLAS_NUM_THREADS"] = "1"  # before numpy loads; threads slow small products

    from hearthline.local.storage import run_storage_processes
    from hearthline.pool.directory import PoolDirectory

    _configure_logging("storage")
    name = _resolve_server_name("storage", pool_path, name, join_url, token)
    run_storage_processes(PoolDirectory(pool_path), name, data_directory)


def start_validator(
    url: UrlArgument,
    directory: DirectoryOption = None,
    cache_directory: CacheDirectoryOption = None,
    device: DeviceOption = "cpu",
    threads: Annotated[int, typer.Option(min=1, help="CPU threads for model passes.")] = 1,
    site: Annotated[str, typer.Option(help="Its data center, as named in pool.toml.")] = "",
    pool_id: PoolIdOption = None,
    listen: ListenOption = None,
    as_json: JsonLogsOption = False,
) -> None:
    """Check this machine, then validate for a pool."""
    urls = split_urls(url)
    pool_id = parse_pool_id(pool_id)

    from hearthline.client.wire import MAX_SITE_LENGTH

    if len(site) > MAX_SITE_LENGTH:
        raise typer.BadParameter(
            f"expected at most {MAX_SITE_LENGTH} characters", param_hint="--site"
        )
    _configure_logging("validator", as_json)
    _logger.info("loading PyTorch")

    from hearthline.local.signals import run_until_signal
    from hearthline.validator.node import run_validator

    gc.freeze()  # a full collection would stall the round for 0.5 s on the imported modules
    run_until_signal(
        run_validator(
            urls,
            directory or get_default_directory("validator"),
            cache_directory=cache_directory,
            pool_id=pool_id,
            device=device,
            thread_count=threads,
            listen=listen,
            site=site,
        )
    )


def start_worker(
    url: UrlArgument,
    directory: DirectoryOption = None,
    cache_directory: CacheDirectoryOption = None,
    device: DeviceOption = "cpu",
    threads: Annotated[
        int | None, typer.Option(min=1, help="Most CPU threads to use.  [default: one per core]")
    ] = None,
    pool_id: PoolIdOption = None,
    rounds: Annotated[int | None, typer.Option(min=1, help="Exit after this many rounds.")] = None,
    payout_address: Annotated[
        str | None, typer.Option(metavar="ADDRESS", help="Set this payout address on joining.")
    ] = None,
    process_count: Annotated[
        int,
        typer.Option(
            "--processes",
            min=1,
            max=1024,
            help="Workers to run, with keys in DIRECTORY, DIRECTORY-2 and so on.",
        ),
    ] = 1,
    max_mbit: Annotated[
        float | None,
        typer.Option(min=0.001, max=1e6, help="Most Mbit/s to upload, for all processes together."),
    ] = None,
    is_check: Annotated[
        bool,
        typer.Option(
            "--check", help="Say what this machine would train and earn, without joining."
        ),
    ] = False,
    listen: ListenOption = None,
    as_json: JsonLogsOption = False,
    log_label: Annotated[str | None, typer.Option(hidden=True)] = None,  # set by --processes
) -> None:
    """Train for a pool and earn rewards.

    SIGTERM first finishes a committed round; SIGINT stops at once.
    """
    urls = split_urls(url)
    pool_id = parse_pool_id(pool_id)
    directory = directory or get_default_directory("worker")
    if process_count > 1:
        threads = threads or max(1, _count_cores() // process_count)
        max_mbit = max_mbit and max_mbit / process_count
    _configure_logging("worker", as_json, log_label)
    if process_count > 1 and not is_check:
        options = {
            "--cache-directory": cache_directory,
            "--device": device,
            "--threads": threads,
            "--pool-id": pool_id,
            "--rounds": rounds,
            "--payout-address": payout_address,
            "--max-mbit": max_mbit,
        }
        arguments = [f"{name}={value}" for name, value in options.items() if value is not None]
        arguments = [url, *arguments, *["--json"] * as_json]
        raise typer.Exit(_run_worker_processes(arguments, directory, listen, process_count))

    _logger.info("loading PyTorch")

    import asyncio

    from hearthline.local.signals import run_until_signal
    from hearthline.worker.node import run_worker

    if is_check:
        from hearthline.model.kernels import set_thread_count
        from hearthline.worker.check import assess_machine

        if threads:
            set_thread_count(threads)
        check = assess_machine(
            urls,
            cache_directory=cache_directory,
            pool_id=pool_id,
            device=device,
            max_mbit=max_mbit,
            process_count=process_count,
            core_count=_count_cores(),
        )
        if (result := run_until_signal(check)) is None:
            raise typer.Exit(ExitCode.INTERRUPTED)
        (print_json if as_json else print_machine_check)(result)
        raise typer.Exit(ExitCode.CHECK_FAILED if result.problems else 0)

    stop_request = asyncio.Event()
    run_until_signal(
        run_worker(
            urls,
            directory,
            cache_directory=cache_directory,
            pool_id=pool_id,
            device=device,
            thread_count=threads,
            listen=listen,
            max_mbit=max_mbit,
            round_count=rounds,
            payout_address=payout_address and payout_address.strip(),
            stop_request=stop_request,
        ),
        request_stop=stop_request.set,
    )


def _count_cores() -> int:
    import psutil

    process = psutil.Process()
    return len(process.cpu_affinity()) if hasattr(process, "cpu_affinity") else os.cpu_count() or 1


def _run_worker_processes(
    arguments: list[str], directory: Path, listen: str | None, count: int
) -> int:
    """Run `count` workers. Each further one has its own directory, and the next port."""
    from hearthline.local.signals import run_child_processes

    host, _, port = (listen or ":0").rpartition(":")
    if not port.isdecimal():
        raise typer.BadParameter("expected HOST:PORT", param_hint="--listen")
    commands = []
    for index in range(count):
        path = f"{directory.resolve()}-{index + 1}" if index else directory
        # Without -P, the working directory would come first in `sys.path`.
        command = [sys.executable, "-P", "-m", "hearthline", "worker", *arguments]
        command += [f"--directory={path}", f"--log-label=process {index + 1}"]
        commands.append(command + [f"--listen={host}:{int(port) + index}"] * bool(listen))
    return run_child_processes(commands)
