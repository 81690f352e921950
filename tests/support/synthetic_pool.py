"""A pool without a model, and scripted storage nodes and validators that drive its coordinators."""

import asyncio
import contextlib
import dataclasses

import aiohttp
import msgspec
import numpy as np
from msgspec.structs import replace
from nacl.signing import SigningKey

from hearthline.bench.simulation import world
from hearthline.client.coordinator import CoordinatorClient
from hearthline.client.sessions import create_session
from hearthline.local.pool import LocalPool
from hearthline.pool.config import build_local_config, write_config
from hearthline.pool.directory import PoolDirectory, derive_signing_key
from hearthline.pool.files import move_to_store, write_atomically
from hearthline.pool.held_out import write_held_out_file
from hearthline.protocol import entries
from hearthline.protocol.committees import tasks
from hearthline.protocol.crypto import get_public_key, hash_tagged, sign_message
from hearthline.protocol.errors import RefusedError
from hearthline.protocol.genesis import BlobRef, DataSegment
from hearthline.protocol.messages import Report, encode_rows
from hearthline.protocol.parameters import Parameters
from hearthline.protocol.records import Phase
from hearthline.protocol.scoring.measurements import Measurement

SECRET = bytes(range(32))
HOUR_MS = 3_600_000
SPEC = world.SPEC
# The reveal window ends when the test drains the storage nodes, not after a real-time delay.
TEST_PARAMETERS = Parameters(
    reveal_window_ms=1, drain_timeout_ms=HOUR_MS, storage_timeout_ms=HOUR_MS, max_ticket_bits=0
)


def derive_key(label, index=0):
    return SigningKey(bytes.fromhex(hash_tagged("test-key", label, index)))


def create_segment(directory, seed):
    rng, shape = np.random.default_rng(seed), (SPEC.batch_sequence_count, SPEC.sequence_length)
    directory.mkdir(parents=True, exist_ok=True)
    batches = [rng.integers(0, 256, shape, np.int32) for _ in range(64)]
    root = write_held_out_file(directory / "new", batches)
    digest = move_to_store(directory / "new", directory).digest
    return DataSegment(BlobRef("1" * 64, 1), 1000, digest, root, len(batches))


def create_synthetic_pool(path, coordinator_count=1, storage_count=1, parameters=TEST_PARAMETERS):
    """Create a pool without stakes, so that no round opens before validators are registered."""
    genesis = replace(
        world.build_genesis(0, parameters),
        pool_key=get_public_key(derive_signing_key(SECRET)),
        data=create_segment(path / "held-out", seed=0),
    )
    (path / "genesis.json").write_bytes(msgspec.json.encode(genesis))
    write_atomically(path / "secret", SECRET.hex().encode(), 0o600)
    write_config(
        path / "pool.toml", build_local_config(coordinator_count, storage_count, parameters)
    )
    return PoolDirectory(path)


@dataclasses.dataclass
class Submission:
    commit: object
    reveal: object

    @property
    def key(self):
        return self.commit.key

    def build_entry(self, arrival_ms=0):
        return world.build_reveal_entry(self.reveal, arrival_ms)


def sign_entry(key, pool_id, entry):
    return replace(entry, message=sign_message(key, pool_id, entry.message.body))


def build_submission(pool_id, opening, worker_index, content="update"):
    key = derive_key("worker", worker_index)
    bodies = world.build_messages(pool_id, opening, get_public_key(key), content)
    return Submission(*(sign_message(key, pool_id, body) for body in bodies))


def measure_update(update_index):
    """Return a measurement that is paid, except for every fifth update."""
    noise = update_index**3  # constant values would compress far better than real ones
    return Measurement(
        norm=5 * 10**5 + noise % 400_009,
        score=9 * 10**6 + noise % 4_999_999,
        gain=4 * 10**7 + noise % 999_983,
        z=0 if update_index % 5 == 4 else 10**7,
        divergence=10**6 + noise % 899_981,
        agreement=10**6,
    )


async def answer_task(client, pool_id, key, number, task):
    with contextlib.suppress(RefusedError):
        if isinstance(task, tasks.SumTask):
            entry = sign_entry(key, pool_id, world.build_sum("", number, task))
            if (await client.check_sum(entry.message)).refusal is None:
                await client.append_entries([entry])
            return
        if isinstance(task, tasks.ScoreTask):
            rows = tuple(tuple(measure_update(index)) for index in task.update_indexes)
        else:
            rows = ((world.compute_true_loss(task),),)
        report = Report(number, task.task_id, encode_rows(rows), 10 * SPEC.batch_token_count)
        await client.submit_report(sign_message(key, pool_id, report))


async def run_scripted_validator(client, pool_id, key, number):
    """Answer the tasks of round `number`."""
    cursor = 0
    async with asyncio.TaskGroup() as group:
        while not (feed := await client.get_feed(number, get_public_key(key), cursor)).is_finished:
            cursor += len(feed.events)
            for event in feed.events:
                if isinstance(event, tasks.Task):
                    group.create_task(answer_task(client, pool_id, key, number, event))


async def wait_for_status(client, predicate):
    status = await client.get_status()
    while not predicate(status):
        status = await client.get_status(status.version)
    return status


async def store_model(client, number):
    """Log the model of round `number` as soon as it has a recipe."""
    status = await wait_for_status(
        client, lambda item: item.recipe or item.phase is Phase.FINAL or item.round_number > number
    )
    if status.recipe:
        await client.append_entries([world.build_model(number, status.recipe)])


class Cluster:
    """Coordinator processes of a paused pool in which the test opens and seals each round."""

    def __init__(self, pool, processes, session, validator_count):
        self.pool = pool
        self.processes = processes
        self.session = session
        self.urls = {config.name: config.url for config in pool.config.coordinators}
        self.client = self.create_client(*self.urls)
        self.validator_keys = [derive_key("validator", index) for index in range(validator_count)]

    def create_client(self, *names, timeout_s=240):
        return CoordinatorClient(
            [self.urls[name] for name in names],
            operator_token=self.pool.operator_token,
            session=self.session,
            timeout_s=timeout_s,
        )

    async def register_validators(self):
        stake = self.pool.genesis.parameters.minimum_stake
        keys = map(get_public_key, self.validator_keys)
        deposits = [entries.RegisterValidator(key, stake, key) for key in keys]
        await self.client.append_entries([entries.SetPaused(True), *deposits])

    async def wait_for_health(self, name, expected_status=200):
        timeout = aiohttp.ClientTimeout(total=5)
        async with asyncio.timeout(240):
            while True:
                self.processes.check_exit_codes()
                with contextlib.suppress(aiohttp.ClientError, TimeoutError):
                    url = f"{self.urls[name]}/healthz"
                    async with self.session.get(url, timeout=timeout) as response:
                        if response.status == expected_status:
                            return await response.json()
                await asyncio.sleep(0.05)

    async def read_metric(self, metric, name="coordinator-0"):
        async with self.session.get(f"{self.urls[name]}/metrics") as response:
            lines = (await response.text()).splitlines()
        return next(float(line.split()[1]) for line in lines if line.startswith(f"{metric} "))

    async def open_round(self, commit_window_ms=HOUR_MS):
        previous = (await self.client.get_status()).round_number
        parameters = await self.client.get_parameters()
        parameters = replace(parameters, commit_window_ms=commit_window_ms)
        await self.client.append_entries(
            [entries.SetParameters(parameters), entries.SetPaused(False)]
        )
        status = await wait_for_status(self.client, lambda item: item.round_number > previous)
        await self.client.append_entries([entries.SetPaused(True)])
        return await self.client.get_opening(status.round_number)

    async def commit_round(self, worker_count, commit_window_ms=500):
        """Return the submissions and receipts of a round in its reveal phase.

        If a slow machine misses the commit window, the round ends unpaid and a longer one opens.
        """
        opening = await self.open_round(commit_window_ms)
        submissions = [
            build_submission(self.pool.pool_id, opening, index) for index in range(worker_count)
        ]
        receipts = await asyncio.gather(
            *(self.client.submit_commit(item.commit) for item in submissions),
            return_exceptions=True,
        )
        await wait_for_status(self.client, lambda status: status.phase is Phase.REVEAL)
        if errors := [receipt for receipt in receipts if isinstance(receipt, Exception)]:
            assert {error.code for error in errors} == {"commit_late"}
            await self.finish_round()
            return await self.commit_round(worker_count, 2 * commit_window_ms)
        return submissions, receipts

    async def finish_round(self):
        """Seal the open round, answer its tasks and return its header."""
        client, pool_id = self.client, self.pool.pool_id
        while (status := await client.get_status()).phase is Phase.REVEAL:
            names = [node.name for node in self.pool.config.storage]
            await client.append_entries([entries.HeartbeatEntry(name, 2**53) for name in names])
        number = status.round_number
        await asyncio.gather(
            store_model(client, number),
            *(run_scripted_validator(client, pool_id, key, number) for key in self.validator_keys),
        )
        return await client.get_header(number, wait=True)

    async def run_round(self, worker_count=10):
        submissions, _ = await self.commit_round(worker_count)
        await self.client.append_entries([submission.build_entry() for submission in submissions])
        return await self.finish_round()


@contextlib.asynccontextmanager
async def start_cluster(pool, validator_count=4):
    with LocalPool(pool) as processes:
        async with create_session() as session:
            cluster = Cluster(pool, processes, session, validator_count)
            for name in cluster.urls:
                processes.start_coordinator(name)
            for name in cluster.urls:
                await cluster.wait_for_health(name)
            await cluster.client.get_pool()
            await cluster.register_validators()
            yield cluster
            processes.check_exit_codes()
            for name in cluster.urls:
                log = processes.get_log_path(name).read_text()
                assert "Traceback" not in log, log[log.index("Traceback") - 300 :][:4000]
