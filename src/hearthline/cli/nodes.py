"""Commands that run one node: coordinator, storage, validator and worker."""

import logging
import os
from pathlib import Path
from typing import Annotated

import typer

from hearthline.cli.options import (
    CacheDirectoryOption,
    DirectoryOption,
    NameArgument,
    PoolArgument,
    PoolIdOption,
    UrlArgument,
    get_default_directory,
    parse_pool_id,
    split_urls,
)
from hearthline.cli.output import escape_text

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
        return f"{self.formatTime(record, '%H:%M:%S')} {level}{escape_text(record.getMessage())}"


def _configure_logging(role: str, as_json: bool = True) -> None:
    from hearthline.service import configure_logging

    configure_logging(role)
    if not as_json:
        logging.getLogger().handlers[0].setFormatter(_TextFormatter())


def start_coordinator(
    pool_path: PoolArgument, name: NameArgument, data_directory: DataDirectoryOption = None
) -> None:
    """Run one coordinator."""
    from hearthline.local.coordinator import run_coordinator_process
    from hearthline.pool.directory import PoolDirectory

    _configure_logging("coordinator")
    run_coordinator_process(PoolDirectory(pool_path), name, data_directory)


def start_storage(
    pool_path: PoolArgument, name: NameArgument, data_directory: DataDirectoryOption = None
) -> None:
    """Run one storage node, with its process_count processes."""
    os.environ["OPENBLAS_NUM_THREADS"] = "1"  # before numpy loads; threads slow small products

    from hearthline.local.storage import run_storage_processes
    from hearthline.pool.directory import PoolDirectory

    _configure_logging("storage")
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
    listen: ListenOption = None,
    as_json: JsonLogsOption = False,
) -> None:
    """Train for a pool and earn rewards."""
    urls = split_urls(url)
    pool_id = parse_pool_id(pool_id)

    _configure_logging("worker", as_json)
    _logger.info("loading PyTorch")

    from hearthline.local.signals import run_until_signal
    from hearthline.worker.node import run_worker

    run_until_signal(
        run_worker(
            urls,
            directory or get_default_directory("worker"),
            cache_directory=cache_directory,
            pool_id=pool_id,
            device=device,
            thread_count=threads,
            listen=listen,
            round_count=rounds,
        )
    )
