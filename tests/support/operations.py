"""Runs the operator's commands in process, and drives a running pool one round at a time."""

import asyncio
import json

from typer.testing import CliRunner

from hearthline.cli.main import app
from hearthline.operations.connection import connect_operator
from hearthline.protocol.entries import SetPaused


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
