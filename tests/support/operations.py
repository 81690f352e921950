"""Runs the operator's commands in process, and drives a running pool one round at a time."""

import asyncio
import json

from msgspec.structs import replace
from typer.testing import CliRunner

from hearthline.cli.main import app
from hearthline.operations.administration import fetch_storage_reports
from hearthline.operations.connection import connect_operator
from hearthline.protocol.crypto import derive_signing_key, sign_message
from hearthline.protocol.entries import SetPaused
from hearthline.protocol.messages import HeaderStatement
from hearthline.protocol.records import compute_body_digest, compute_header_digest
from tests.support.liveness import wait_until


def invoke_command(*arguments):
    """Return the result of `hearthline ARGUMENTS`. A HearthlineError propagates."""
    return CliRunner().invoke(app, list(map(str, arguments)), catch_exceptions=False)


def invoke_json(*arguments):
    """Return the decoded output of the successful `hearthline ARGUMENTS --json`."""
    result = invoke_command(*arguments, "--json")
    assert result.exit_code == 0, result.output
    return json.loads(result.stdout)


def call_pool(pool, operation):
    """Return `await operation(connection)`, waiting for the coordinators to start."""

    async def run_operation():
        async with connect_operator(pool, timeout_s=300) as connection:
            return await operation(connection)

    return asyncio.run(run_operation())


def sign_record(record, secret, pool_id):
    """Return the modified `record` with a matching body digest and a valid signature."""
    header = replace(record.header, body_digest=compute_body_digest(record.body))
    statement = HeaderStatement(header.round_number, compute_header_digest(header))
    signature = sign_message(derive_signing_key(secret), pool_id, statement).signature
    return replace(record, header=header, signature=signature)


def wait_for_storage(pool, name="storage-0"):
    """Wait until the pool lists the storage node `name`, and the node is healthy."""

    async def is_healthy(connection):
        storage = connection.storage
        return name in storage.urls and await fetch_storage_reports(storage, [name])

    wait_until(lambda: call_pool(pool, is_healthy))


def destroy_log_archive(pool):
    """Delete every copy of the archive. A running coordinator would write it again."""
    for path in pool.path.glob("nodes/*/log-archive/*"):
        path.unlink()


def run_round(pool):
    """Let at least one more round open, pause the pool, and return the last round's record."""

    async def advance_pool(connection):
        coordinator = connection.coordinator
        status = initial = await coordinator.get_status()
        await connection.append_entry(SetPaused(False))
        while status.round_number == initial.round_number:
            status = await coordinator.get_status(status.version)
        await connection.append_entry(SetPaused(True))
        round_number = (await coordinator.get_status()).round_number
        await coordinator.get_header(round_number, wait=True)
        return await coordinator.get_record(round_number)

    return call_pool(pool, advance_pool)


def run_training_round(pool):
    """Run rounds, with ever longer windows, until one merges two updates into a new model."""
    while (record := run_round(pool)).header.accepted_count < 2 or not record.header.step:
        window_ms = record.body.opening.parameters.commit_window_ms + 2000
        assignments = [f"commit_window_ms={window_ms}", f"reveal_window_ms={window_ms // 3}"]
        invoke_json("pool", "set", pool.path, *assignments)
    return record
