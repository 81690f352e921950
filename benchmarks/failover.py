"""Measure the time from the loss of the leader until commits and reveals are acknowledged again.

New keys send 50 messages per second to real coordinators and storage nodes. Each trial reports the
first acknowledgement of a message sent after the fault, and the slowest one of the whole trial.
"""

import argparse
import asyncio
import secrets
import statistics
import tempfile
import time
from collections.abc import Awaitable, Callable
from pathlib import Path

import numpy as np
from nacl.signing import SigningKey

from hearthline.bench.faults import fetch_leader_name
from hearthline.client.coordinator import CoordinatorClient
from hearthline.client.sessions import create_session
from hearthline.client.storage import StorageClient
from hearthline.local.pool import LocalPool
from hearthline.operations.init import create_pool
from hearthline.pool.config import build_local_config
from hearthline.protocol.arithmetic.tensors import encode_update
from hearthline.protocol.parameters import Parameters
from hearthline.protocol.records import Phase
from hearthline.worker.submission import sign_submission

SEND_INTERVAL_S = 0.02
MESSAGES_BEFORE_FAULT = 25
MESSAGES_PER_TRIAL = 150
MAX_TRIAL_DURATION_MS = 8000


async def run_trial(
    group: LocalPool, action: str, send_message: Callable[[], Awaitable[None]]
) -> tuple[float, float]:
    """Return the recovery time and the highest latency."""

    async def time_message() -> tuple[float, float]:
        start_s = time.monotonic()
        await send_message()
        return start_s, time.monotonic()

    for url in group.urls:  # waits until each coordinator has rejoined
        async with CoordinatorClient(url) as client:
            await client.get_status()
            leader = await fetch_leader_name(client)
    tasks = []
    for index in range(MESSAGES_PER_TRIAL):
        if index == MESSAGES_BEFORE_FAULT:
            fault_s = time.monotonic()
            getattr(group, action)(leader)
        tasks.append(asyncio.create_task(time_message()))
        await asyncio.sleep(SEND_INTERVAL_S)
    spans = await asyncio.gather(*tasks)
    (group.restart if action == "kill" else group.resume)(leader)
    recovery_s = min(end_s for _, end_s in spans[MESSAGES_BEFORE_FAULT:]) - fault_s
    return recovery_s, max(end_s - start_s for start_s, end_s in spans)


async def measure_failover(group: LocalPool, trial_count: int) -> None:
    pool, spec, unrevealed = group.pool, group.pool.genesis.model, []

    async def send_commit() -> None:
        values = np.random.default_rng().integers(-9, 9, spec.value_count, np.int16)
        data = encode_update(spec, values, np.zeros((1, spec.sequence_length), np.uint8))
        key, salt = SigningKey.generate(), secrets.token_hex(32)
        messages = sign_submission(key, pool.pool_id, opening, data, 1, shard_nonce=0, salt=salt)
        await CoordinatorClient(group.urls, session=session).submit_commit(messages.commit)
        unrevealed.append((messages.reveal, data))

    async def send_reveal() -> None:
        await storage.upload_reveal(*unrevealed.pop())

    async with create_session() as session, StorageClient(pool.config.storage_nodes) as storage:
        client = CoordinatorClient(group.urls, session=session)
        for phase, send_message in ((Phase.COMMIT, send_commit), (Phase.REVEAL, send_reveal)):
            while (await client.get_status()).phase is not phase:
                await asyncio.sleep(0.1)
            opening = await client.get_opening(1)
            for action in ("kill", "pause"):
                trials = [await run_trial(group, action, send_message) for _ in range(trial_count)]
                recoveries_s, latencies_s = zip(*trials, strict=True)
                print(
                    f"{phase} after {action}: recovery median {statistics.median(recoveries_s):.2f}"
                    f" s, max {max(recoveries_s):.2f} s; slowest message {max(latencies_s):.2f} s",
                    flush=True,
                )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--coordinators", type=int, default=3)
    parser.add_argument("--trials", type=int, default=10, help="per phase and fault")
    options = parser.parse_args()
    window_ms = 2 * options.trials * MAX_TRIAL_DURATION_MS
    parameters = Parameters(
        commit_window_ms=window_ms, reveal_window_ms=10 * window_ms, max_ticket_bits=0
    )
    config = build_local_config(options.coordinators, 3, parameters)
    with tempfile.TemporaryDirectory() as directory:
        pool = create_pool(Path(directory), model="tiny", config=config, validator_count=3)
        with LocalPool(pool) as group:
            group.start_servers()
            asyncio.run(measure_failover(group, options.trials))


if __name__ == "__main__":
    main()
