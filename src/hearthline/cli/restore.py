"""`hearthline pool restore`."""

from collections.abc import Iterator
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import msgspec
import typer

from hearthline.cli.options import JsonOption, PoolArgument, parse_pool_id, split_urls
from hearthline.cli.output import print_note, print_result
from hearthline.protocol.errors import HearthlineError

if TYPE_CHECKING:
    from hearthline.operations.restore import RestoreResult
    from hearthline.operations.restore_source import RestoreOptions

_BUCKET_PREFIX = "s3://"


def restore_stopped_pool(
    pool_path: PoolArgument,
    source: Annotated[
        str | None,
        typer.Argument(
            metavar="SOURCE",
            help="A storage node's URL, s3://BUCKET[/POOL_ID] or a backup directory.  "
            "[default: the storage nodes of POOL]",
        ),
    ] = None,
    secret_path: Annotated[
        Path | None,
        typer.Option("--secret", metavar="FILE", help="The pool's secret, if POOL lacks it."),
    ] = None,
    endpoint: Annotated[
        str, typer.Option(metavar="URL", help="The server of BUCKET.  [default: Amazon S3]")
    ] = "",
    region: Annotated[str, typer.Option(help="The region of BUCKET.")] = "us-east-1",
    is_archive_current: Annotated[
        bool,
        typer.Option(
            "--archive-is-current",
            help="If the remaining copies of the log archive cannot prove it: none was rolled "
            "back, and they were written until the pool stopped.",
        ),
    ] = False,
    last_opened_round: Annotated[
        int | None,
        typer.Option(
            min=0,
            max=2**32,
            help="Required if the log archive is lost: the last round that can have opened. "
            "The following options apply only then.",
        ),
    ] = None,
    is_planned_move: Annotated[
        bool,
        typer.Option(
            "--keep-payout-addresses",
            help="Only if the pool stopped right after the backup, and no disk is rolled back. "
            "Also keeps the storage tokens, stakes and held-out data, and does not pause the pool.",
        ),
    ] = False,
    keeps_held_out: Annotated[
        bool,
        typer.Option(
            "--keep-held-out/--discard-held-out",
            help="Keep the unused batches only if you have not restored the pool, started a job "
            "or raised gradient_batch_count since the backup.",
        ),
    ] = False,
    has_no_later_data: Annotated[
        bool,
        typer.Option("--no-later-data", help="Like --keep-held-out, and no data was added since."),
    ] = False,
    as_json: JsonOption = False,
) -> None:
    """Restore a pool whose coordinators have lost their data, without reissuing a round."""
    import asyncio

    from hearthline.coordinator.restore import HeldOutPolicy
    from hearthline.operations.restore import restore_pool

    policy = HeldOutPolicy.KEEP if keeps_held_out else HeldOutPolicy.DISCARD
    options = _parse_source(source, endpoint, region)._replace(
        secret_path=secret_path,
        is_archive_current=is_archive_current,
        last_opened_round=last_opened_round,
        is_planned_move=is_planned_move,
        held_out_policy=HeldOutPolicy.NO_LATER_DATA if has_no_later_data else policy,
    )
    result = asyncio.run(restore_pool(pool_path, options))
    print_result(result, "\n".join(_describe_result(result, options)), as_json)
    if result.missing_files:
        print_note(f"warning: copy these files into {pool_path}: {', '.join(result.missing_files)}")
    if result.missing_keys:
        print_note(
            "warning: no source has the key files of these validators and reference workers; copy "
            f"them into {pool_path}/nodes/NAME/, or replace them: {', '.join(result.missing_keys)}"
        )
    for note in result.notes:
        print_note(f"note: {note}")


def _parse_source(source: str | None, endpoint: str, region: str) -> "RestoreOptions":
    from hearthline.operations.restore_source import RestoreOptions
    from hearthline.pool.object_store import ObjectStoreConfig

    if source is None:
        return RestoreOptions()
    if source.startswith(_BUCKET_PREFIX):
        name, _, prefix = source.removeprefix(_BUCKET_PREFIX).rstrip("/").partition("/")
        try:
            table = {"bucket": name, "endpoint": endpoint, "region": region}
            object_store = msgspec.convert(table, ObjectStoreConfig)
        except msgspec.ValidationError as error:
            raise HearthlineError(f"invalid bucket, --endpoint or --region: {error}") from error
        return RestoreOptions(object_store=object_store, pool_id=parse_pool_id(prefix or None))
    if "://" in source:
        return RestoreOptions(storage_urls=tuple(split_urls(source)))
    return RestoreOptions(backup_path=Path(source))


def _describe_result(result: "RestoreResult", options: "RestoreOptions") -> Iterator[str]:
    yield (
        f"Restored the pool through round {result.final_round_number}. The next round is "
        f"{result.next_round_number}, and held-out data lasts {result.remaining_round_count:,} "
        "rounds."
    )
    if result.unproven_state:
        yield (
            f"The log archive's latest state is {result.unproven_state}. If the pool ran longer, "
            "as after a disk's rollback to a snapshot, restore again with --last-opened-round. "
            "Otherwise, start the coordinators."
        )
        return
    if result.is_complete:
        yield "The log archive had everything that was acknowledged. Start the coordinators."
        return
    yield "The log archive is lost or incomplete, so later rounds and changes are lost."
    if result.future_skip_count:
        yield (
            f"Up to {result.future_skip_count:,} held-out batches of each unpublished data segment "
            "are skipped, and `add-data` needs --never-added for new text. Before you start a "
            "coordinator, see --help for the options that skip fewer batches."
        )
    if result.unconfirmed_keys:
        yield (
            "The stakes of these keys are revoked. Run `hearthline pool confirm-stakes` for "
            "those that you still hold:"
        )
        yield from (f"  {key}" for key in result.unconfirmed_keys)
    if options.is_planned_move:
        yield "Start the nodes, and run `hearthline pool resume`, which uploads the models."
    else:
        yield "All payout addresses are revoked; ask their owners to set them again."
        yield (
            "All storage tokens are revoked; restart each storage node. Another machine needs this "
            "pool.toml if it has the secret, and otherwise a new `hearthline pool join-token`."
        )
        yield (
            "The pool is paused. Repeat your changes since the backup, then run "
            "`hearthline pool resume`."
        )
