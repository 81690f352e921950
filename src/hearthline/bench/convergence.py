"""Checks that a pool regains its redundancy after the last fault, with no operator step."""

import asyncio
import time
from collections import Counter
from contextlib import suppress

from hearthline.bench.events import Failure, HeaderRead
from hearthline.bench.history import Recorder, shorten_digest
from hearthline.bench.nodes import BLOB_PATTERN
from hearthline.bench.plan import MachineContext
from hearthline.client.coordinator import CoordinatorClient
from hearthline.client.sessions import create_session
from hearthline.pool.files import compute_file_digest
from hearthline.protocol.crypto import Digest
from hearthline.protocol.errors import RefusedError
from hearthline.protocol.records import compute_header_digest
from hearthline.timing import CHECK_INTERVAL_S


async def check_convergence(
    context: MachineContext, client: CoordinatorClient, names: set[str]
) -> None:
    """Record a failure unless the running nodes `names` hold every round and every copy."""
    recorder = Recorder(context)
    for problem in [
        await _check_coordinators(context, recorder, names),
        await _check_copies(context, client, names),
    ]:
        if problem:
            recorder.record_event(Failure(problem))


async def _check_coordinators(
    context: MachineContext, recorder: Recorder, names: set[str]
) -> str | None:
    scenario = context.plan.scenario
    ledgers = []
    for node in [node for node in context.pool.config.coordinators if node.name in names]:
        try:
            async with create_session(context.pool.config.ca_file) as session:
                timeout_s = scenario.stall_timeout_s
                client = CoordinatorClient(node.url, session=session, timeout_s=timeout_s)
                for number in range(1, scenario.rounds + 1):
                    digest = compute_header_digest(await client.get_header(number))
                    recorder.record_event(HeaderRead(node.name, number, shorten_digest(digest)))
                ledgers.append(await client.get_balances())
        except RefusedError as error:
            return f"{node.name} did not recover: {error}"
        if ledgers[-1] != ledgers[0]:
            return f"the balances of {node.name} differ from those of another coordinator"
    return None


async def _check_copies(
    context: MachineContext, client: CoordinatorClient, names: set[str]
) -> str | None:
    digests: set[Digest] = set()
    for number in range(1, context.plan.scenario.rounds + 1):
        record = await client.get_record(number)
        outputs = (record.header.model, record.header.velocity)
        digests.update(blob.digest for blob in outputs if blob is not None)
        if not context.pool.config.parameters.retention_rounds:
            updates = record.body.updates
            digests.update(item.reveal.digest for item in updates if item.reveal and item.weight)
    digests.discard(context.pool.genesis.initial_model.digest)  # every node has it in public/
    storage_names = [node.name for node in context.pool.config.storage if node.name in names]
    expected_count = min(context.pool.config.parameters.replica_count, len(storage_names))
    deadline_s = time.monotonic() + context.plan.scenario.stall_timeout_s
    while True:
        counts = await asyncio.to_thread(_count_intact_copies, context, storage_names)
        degraded = sorted(digest for digest in digests if counts[digest] < expected_count)
        if not degraded:
            return None
        if time.monotonic() > deadline_s:
            return (
                f"{len(degraded)} blobs were not repaired; {degraded[0]} has "
                f"{counts[degraded[0]]} intact copies, expected {expected_count}"
            )
        await asyncio.sleep(CHECK_INTERVAL_S)


def _count_intact_copies(context: MachineContext, storage_names: list[str]) -> Counter[Digest]:
    copies = set()
    for name in storage_names:
        with suppress(FileNotFoundError):  # the node is deleting files; the next poll counts it
            for path in (context.data_directory / name).glob(BLOB_PATTERN):
                if compute_file_digest(path) == path.name:
                    copies.add((name, path.name))
    return Counter(digest for _, digest in copies)
