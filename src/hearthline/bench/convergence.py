"""Checks that a pool regains its redundancy after its faults, with no operator step."""

import asyncio
import time
from collections import Counter
from collections.abc import Sequence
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
from hearthline.protocol.genesis import BlobRef
from hearthline.protocol.parameters import Parameters
from hearthline.protocol.records import RoundRecord, compute_header_digest
from hearthline.storage.bucket import Bucket
from hearthline.timing import CHECK_INTERVAL_S


async def check_convergence(
    context: MachineContext, client: CoordinatorClient, names: set[str]
) -> None:
    """Record a failure unless the running nodes `names` hold every round and every copy."""
    recorder, scenario = Recorder(context), context.plan.scenario
    for problem in [
        await _check_coordinators(context, recorder, names),
        await check_copies(context, client, names, scenario.rounds, scenario.stall_timeout_s),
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


async def check_copies(
    context: MachineContext,
    client: CoordinatorClient,
    names: set[str],
    last_round: int,
    timeout_s: float,
) -> str | None:
    """Return what is still wrong after `timeout_s` with the stored blobs up to `last_round`."""
    records = [await client.get_record(number) for number in range(1, last_round + 1)]
    storage_names = [node.name for node in context.pool.config.storage if node.name in names]
    deadline_s = time.monotonic() + timeout_s
    while True:
        counts = await asyncio.to_thread(_count_intact_copies, context, storage_names)
        final_round = (await client.get_status()).final_round_number
        problems = await _list_problems(context, records, final_round, counts, len(storage_names))
        if not problems:
            return None
        if time.monotonic() > deadline_s:
            return f"{len(problems)} blobs are stored wrongly, such as {problems[0]}"
        await asyncio.sleep(CHECK_INTERVAL_S)


async def _list_problems(
    context: MachineContext,
    records: Sequence[RoundRecord],
    final_round: int,
    counts: Counter[Digest],
    node_count: int,
) -> list[str]:
    """With a bucket, each blob must be there, and an update needs no other copy."""
    config, problems = context.pool.config, []
    bucket = config.object_store and Bucket(config.object_store, context.pool.pool_id)
    copy_count = min(config.parameters.replica_count, node_count)
    for record in records:
        header, number = record.header, record.header.round_number
        reveals = [item.reveal for item in record.body.updates if item.reveal and item.weight]
        updates = [(BlobRef(item.digest, item.size), number) for item in reveals]
        if is_expired(config.parameters, number, len(records)):
            problems += [
                f"{blob.digest}, which is past retention_rounds"
                for blob, _ in updates
                if counts[blob.digest]
            ]
        outputs = [(blob, 0) for blob in (header.model, header.velocity) if blob is not None]
        is_kept = not is_expired(config.parameters, number, final_round)
        for blob, key_number in outputs + updates * is_kept:
            if blob.digest == context.pool.genesis.initial_model.digest:
                continue  # every node has it in public/
            if bucket and not await bucket.verify_blob(blob, key_number):
                problems.append(f"{blob.digest}, which is not in the bucket")
            elif (count := counts[blob.digest]) < copy_count and not (bucket and key_number):
                problems.append(f"{blob.digest}, with {count} intact copies of {copy_count}")
    return problems


def is_expired(parameters: Parameters, round_number: int, final_round: int) -> bool:
    """Return whether retention deletes a round's updates once `final_round` is final."""
    return 0 < parameters.retention_rounds <= final_round - round_number


def _count_intact_copies(context: MachineContext, storage_names: list[str]) -> Counter[Digest]:
    copies = set()
    for name in storage_names:
        with suppress(FileNotFoundError):  # the node is deleting files; the next poll counts it
            for path in (context.data_directory / name).glob(BLOB_PATTERN):
                if compute_file_digest(path) == path.name:
                    copies.add((name, path.name))
    return Counter(digest for _, digest in copies)
