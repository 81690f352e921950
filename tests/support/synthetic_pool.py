"""A pool without a model, and scripted storage nodes and validators that drive its coordinators."""

import asyncio
import contextlib
import dataclasses

import aiohttp
import numpy as np
from msgspec.structs import replace

from devtools.simulation import world
from devtools.simulation.validator import ScriptedValidator
from hearthline.client.coordinator import CoordinatorClient
from hearthline.client.reservations import reserve_slot
from hearthline.client.sessions import create_session
from hearthline.local.pool import LocalPool
from hearthline.pool.config import build_local_config, write_config
from hearthline.pool.directory import PoolDirectory
from hearthline.pool.files import move_to_store, write_atomically
from hearthline.pool.held_out import write_held_out_file
from hearthline.protocol import entries
from hearthline.protocol.committees import tasks
from hearthline.protocol.committees.entries import SumEntry
from hearthline.protocol.crypto import get_public_key, sign_message
from hearthline.protocol.errors import RefusedError
from hearthline.protocol.genesis import BlobRef, DataSegment
from hearthline.protocol.parameters import Parameters
from hearthline.protocol.records import Phase

SECRET = bytes(range(32))
HOUR_MS = 3_600_000
SPEC = world.SPEC
COVERED_WORKER_COUNT = 8  # of whose updates a round with 4 validators awaits every replay
VERSION_HEADERS = {"Hearthline-Protocol": "6"}
# The reveal window ends when the test drains the storage nodes, not after a real-time delay.
TEST_PARAMETERS = Parameters(
    reveal_window_ms=1,
    drain_timeout_ms=HOUR_MS,
    storage_timeout_ms=HOUR_MS,
    min_ticket_bits=0,
    draw_percent=0,
    plateau_rounds=0,
)


def derive_key(label, index=0):
    return world.get_signing_key(*world.build_keys(f"{label}-{index}", 1))


def create_segment(directory, seed):
    rng, shape = np.random.default_rng(seed), (SPEC.batch_sequence_count, SPEC.sequence_length)
    directory.mkdir(parents=True, exist_ok=True)
    batches = [rng.integers(0, 256, shape, np.int32) for _ in range(256)]
    root = write_held_out_file(directory / "new", batches)
    digest = move_to_store(directory / "new", directory).digest
    return DataSegment(BlobRef("1" * 64, 1), 1000, digest, root, len(batches))


def create_synthetic_pool(path, coordinator_count=1, storage_count=1, parameters=TEST_PARAMETERS):
    """Create a pool without stakes, so that no round opens before validators are registered."""
    genesis = world.build_genesis(0, parameters, secret=SECRET)
    genesis = replace(genesis, data=create_segment(path / "held-out", seed=0))
    (path / "genesis.json").write_bytes(world.encode_genesis(genesis))
    write_atomically(path / "secret", SECRET.hex().encode(), 0o600)
    config = build_local_config(coordinator_count, storage_count, parameters)
    write_config(path / "pool.toml", replace(config, disable_log_archive=True))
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


def build_submission(pool_id, opening, worker_index, content="update"):
    key = derive_key("worker", worker_index)
    bodies = world.build_messages(pool_id, opening, get_public_key(key), content)
    return Submission(*(sign_message(key, pool_id, body) for body in bodies))


def count_useful_updates(header):
    """Return how many honest updates of `commit_round` lower the loss in the round of `header`."""
    keys = (get_public_key(derive_key("worker", index)) for index in range(header.reveal_count))
    digests = (world.compute_update_digest(header.round_number, key) for key in keys)
    return sum(world.compute_true_measurement(digest).gain > 0 for digest in digests)


async def send_answer(client, entry):
    with contextlib.suppress(RefusedError):
        if not isinstance(entry, SumEntry):
            await client.submit_report(entry.message)
        elif (await client.check_sum(entry.message)).refusal is None:
            await client.append_entries([entry])


async def run_scripted_validator(client, pool, key, number, send=send_answer):
    """Answer the tasks of round `number`."""
    opening, challenge = await client.get_opening(number), None
    if get_public_key(key) not in opening.validators:
        return
    validator = ScriptedValidator(pool.pool_id, opening, get_public_key(key))
    validator.storage_names = [node.name for node in pool.config.storage]
    async with asyncio.TaskGroup() as group:
        while not (feed := await client.get_feed(number, key, validator.cursor)).is_finished:
            for task in validator.read_events(feed.events):
                if challenge is None and not isinstance(task, tasks.AuditTask):
                    challenge = await client.get_challenge(number)
                group.create_task(send(client, validator.build_answer(task, challenge)))


async def wait_for_status(client, predicate):
    status = await client.get_status()
    while not predicate(status):
        status = await client.get_status(status.version)
    return status


async def store_model(client, number):
    """Log the mean and the model of round `number` as soon as their inputs are known."""
    inputs = tasks.MeanInputs()
    with contextlib.suppress(RefusedError):  # a round without an accepted update is over
        while not inputs.total_weight:
            inputs = await client.get_mean_inputs(number, inputs.version)
        await client.append_entries([world.build_mean(number, inputs)])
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
        stake = self.pool.config.parameters.minimum_stake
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

    async def reserve_slot(self, opening, worker_index):
        key = derive_key("worker", worker_index)
        return await reserve_slot(self.client, key, self.pool.pool_id, opening)

    async def open_reserved_round(self, worker_count):
        opening = await self.open_round()
        await asyncio.gather(*(self.reserve_slot(opening, index) for index in range(worker_count)))
        return opening

    async def change_parameters(self, **changes):
        parameters = replace(await self.client.get_parameters(), **changes)
        await self.client.append_entries([entries.SetParameters(parameters)])

    async def commit_round(self, worker_count, content="update", commit_window_ms=500):
        """Return the submissions and receipts of a round in its reveal phase.

        If a slow machine misses the commit window, the round ends unpaid and a longer one opens.
        """
        opening = await self.open_round(commit_window_ms)
        submissions = [
            build_submission(self.pool.pool_id, opening, index, content)
            for index in range(worker_count)
        ]

        async def submit_commit(index):
            await self.reserve_slot(opening, index)
            return await self.client.submit_commit(submissions[index].commit)

        commits = asyncio.gather(*map(submit_commit, range(worker_count)), return_exceptions=True)
        await self.close_commits()
        receipts = await commits
        if errors := [receipt for receipt in receipts if isinstance(receipt, Exception)]:
            assert {error.code for error in errors} == {"commit_late"}
            await self.finish_round()
            return await self.commit_round(worker_count, content, 2 * commit_window_ms)
        return submissions, receipts

    async def close_commits(self):
        """Confirm the commit deadline on behalf of the storage nodes."""
        names = [node.name for node in self.pool.config.storage]
        while (status := await self.client.get_status()).phase is Phase.COMMIT:
            if status.now_ms >= (drained_ms := status.commit_deadline_ms + 1):
                heartbeats = [entries.HeartbeatEntry(name, drained_ms) for name in names]
                await self.client.append_entries(heartbeats)
            await asyncio.sleep(0.02)

    async def finish_round(self):
        """Seal the open round, answer its tasks and return its header."""
        client, pool = self.client, self.pool
        while (status := await client.get_status()).phase is Phase.REVEAL:
            names = [node.name for node in self.pool.config.storage]
            await client.append_entries([entries.HeartbeatEntry(name, 2**53) for name in names])
        number = status.round_number
        await asyncio.gather(
            store_model(client, number),
            *(run_scripted_validator(client, pool, key, number) for key in self.validator_keys),
        )
        return await client.get_header(number, wait=True)

    async def run_round(self, worker_count=10, content="update"):
        submissions, _ = await self.commit_round(worker_count, content)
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
