"""Real coordinator and storage processes of a pool without a model.

The caller acts as the workers and as the only validator, whose measurements are fabricated.
"""

import asyncio
import contextlib
import inspect
import os
import ssl
from dataclasses import dataclass

import aiohttp
import msgspec
import numpy as np
from msgspec.structs import replace
from nacl.signing import SigningKey
from yarl import URL

from devtools.simulation import world
from devtools.simulation.validator import ScriptedValidator
from hearthline.client.coordinator import CoordinatorClient
from hearthline.client.home import HomeClient
from hearthline.client.reveal_sender import UploadState
from hearthline.client.sessions import create_session
from hearthline.client.storage import StorageClient
from hearthline.client.storage_reveals import RevealUpload
from hearthline.client.storage_transport import MESSAGE_HEADER
from hearthline.coordinator.replication.certificates import write_credentials
from hearthline.local.pool import LocalPool
from hearthline.pool.config import TlsConfig, build_local_config, write_config
from hearthline.pool.directory import PoolDirectory
from hearthline.pool.files import write_to_store
from hearthline.protocol import entries
from hearthline.protocol.arithmetic import tensors
from hearthline.protocol.arithmetic.merge_kernels import compute_weighted_sum
from hearthline.protocol.committees import tasks
from hearthline.protocol.committees.input_digests import build_claim, compute_sum_input_digest
from hearthline.protocol.crypto import Signed, compute_digest, get_public_key, sign_message
from hearthline.protocol.errors import ErrorCode, RefusedError
from hearthline.protocol.genesis import BlobRef, TensorSpec
from hearthline.protocol.messages import (
    Commit,
    Reservation,
    Reveal,
    compute_commitment,
)
from hearthline.protocol.parameters import Parameters
from hearthline.protocol.records import Phase
from hearthline.protocol.scoring.measurements import ScoringConfig
from hearthline.protocol.training.procedure import TrainingConfig
from tests.support.synthetic_pool import create_segment
from tests.support.tcp_proxy import TcpProxy

(VALIDATOR,) = world.build_keys("validator", 1)
DURABLE = "[up]*"  # matches the directories of updates and of permanent blobs
PARAMETERS = Parameters(
    commit_window_ms=500,
    reveal_window_ms=600_000,
    min_ticket_bits=0,
    draw_percent=0,
    stake_delay_rounds=0,
    task_timeout_ms=600_000,
    committee_size=1,
    quorum_size=1,
    seats_per_validator=1,
    scoring=ScoringConfig(mode="exact", gradient_batch_count=1),  # admits any number of workers
    training=TrainingConfig(mode="open"),
)


@dataclass
class Submission:
    reservation: Signed[Reservation]
    commit: Signed[Commit]
    reveal: Signed[Reveal]
    data: bytes

    @property
    def blob(self):
        return BlobRef(self.reveal.body.digest, self.reveal.body.size)


async def wait_until(predicate, timeout_s=120):
    """Return the first truthy result of `predicate`, which may be asynchronous."""
    async with asyncio.timeout(timeout_s):
        while True:
            result = predicate()
            if result := (await result if inspect.isawaitable(result) else result):
                return result
            await asyncio.sleep(0.02)


def create_pool_directory(path, config, value_count):
    spec = replace(world.SPEC, layout=(TensorSpec("adapter", (value_count,)),))
    adapter = np.random.default_rng(0).standard_normal(value_count, np.float32)
    genesis = world.build_genesis(0, config.parameters, spec=spec)
    genesis = replace(
        genesis,
        initial_model=write_to_store(tensors.encode_model(spec, adapter), path / "public"),
        data=create_segment(path / "held-out", seed=0),
    )
    (path / "genesis.json").write_bytes(msgspec.json.encode(genesis))
    (path / "secret").write_text(world.SECRET.hex())
    write_config(path / "pool.toml", config)
    return PoolDirectory(path)


def enable_tls(config, directory):
    """Return `config` with https URLs, and with a certificate in `directory`."""
    hosts = {URL(node.url).host for node in (*config.coordinators, *config.storage)}
    files = write_credentials(os.urandom(32), hosts, directory)
    tls = TlsConfig(*map(str, (files.certificate_file, files.key_file, files.authority_file)))

    def use_https(node, *fields):
        urls = {field: getattr(node, field).replace("http:", "https:") for field in fields}
        return replace(node, **urls)

    coordinators = tuple(use_https(node, "url", "internal_url") for node in config.coordinators)
    storage = tuple(use_https(node, "url") for node in config.storage)
    return replace(config, tls=tls, coordinators=coordinators, storage=storage)


@contextlib.asynccontextmanager
async def run_cluster(
    path,
    storage_count=3,
    value_count=100_000,
    config=None,
    uses_tls=False,
    ca_file=None,
    start_storage=LocalPool.start_storage,
):
    config = config or build_local_config(1, storage_count, PARAMETERS)
    config = enable_tls(config, path / "tls") if uses_tls else config
    pool = create_pool_directory(path, config, value_count)
    with LocalPool(pool) as processes:
        for node in config.coordinators:
            processes.start_coordinator(node.name)
        for node in config.storage:
            start_storage(processes, node.name)
        async with create_session(ca_file or config.ca_file) as session:
            cluster = StorageCluster(pool, processes, session)
            await cluster.prepare_pool()
            yield cluster
        for name in processes.names:
            assert '"exception"' not in (log := processes.get_log_path(name).read_text()), log


@contextlib.asynccontextmanager
async def run_proxied_cluster(path, storage_count=3, sites=None, **options):
    """Run storage nodes whose inbound connections pass `cluster.proxies[name]`."""
    # The tests count and cut the bytes of a proxy, which the log archive would share.
    config = replace(build_local_config(1, 2 * storage_count, PARAMETERS), disable_log_archive=True)
    async with contextlib.AsyncExitStack() as stack:
        proxies, nodes = {}, []
        for node, spare in zip(config.storage, config.storage[storage_count:], strict=False):
            proxy = TcpProxy(*(int(item.listen.split(":")[1]) for item in (spare, node)))
            proxies[node.name] = await stack.enter_async_context(proxy)
            nodes.append(replace(node, url=spare.url, site=sites[len(nodes)] if sites else ""))
        async with run_cluster(
            path, config=replace(config, storage=tuple(nodes)), **options
        ) as cluster:
            cluster.proxies = proxies
            yield cluster


class StorageCluster:
    def __init__(self, pool, processes, session):
        self.pool = pool
        self.spec = pool.genesis.model
        self.processes = processes
        self.session = session
        self.round_number = 0
        self.proxies = {}
        self.names = [node.name for node in pool.config.storage_nodes]
        self.coordinator = CoordinatorClient(
            processes.urls, operator_token=pool.operator_token, session=session
        )
        self.client = self.create_client()
        self._rng = np.random.default_rng(1)

    async def prepare_pool(self):
        """Wait for the nodes, register the validator, and pause the pool."""
        deposit = entries.RegisterValidator(VALIDATOR, PARAMETERS.minimum_stake, "deposit")
        await self.wait_until_healthy(*self.names)
        await self.coordinator.append_entries([entries.SetPaused(True), deposit])

    def create_client(self, *names, **options):
        """Return a client that knows only the nodes `names`, by default all."""
        nodes = [node for node in self.pool.config.storage_nodes if not names or node.name in names]
        return StorageClient(nodes, session=self.session, **options)

    async def create_home(self, name=None):
        """Return a worker's client whose home is the node `name`, by default a random one."""
        home = HomeClient(await self.coordinator.get_pool(), self.coordinator, self.session)
        home.set_home(name)
        return home

    async def create_operator_client(self):
        return self.create_client(peer_token=(await self.coordinator.get_storage_keys()).peer_token)

    def rank_nodes(self, blob):
        return self.client.placement.rank_nodes(blob.digest)

    def find_files(self, name, blob, directories="*"):
        return list(
            self.pool.get_node_directory(name).glob(f"blobs-v1/{directories}/{blob.digest}")
        )

    def list_holders(self, blob, directories="*"):
        """Return the nodes whose data directory has an intact file of `blob`."""
        holders = set()
        for name in self.names:
            with contextlib.suppress(FileNotFoundError):
                digests = [
                    compute_digest(path.read_bytes())
                    for path in self.find_files(name, blob, directories)
                ]
                holders.update([name] * (blob.digest in digests))
        return holders

    async def read_metric(self, name, metric):
        async with self.session.get(f"{self.client.urls[name]}/metrics") as response:
            lines = (await response.text()).splitlines()
        return sum(float(line.split()[-1]) for line in lines if line.startswith(metric))

    async def wait_until_healthy(self, *names):
        async def is_healthy(name):
            self.processes.check_exit_codes()
            with contextlib.suppress(aiohttp.ClientError, RefusedError):
                return (await self.client.send_request(name, "GET", "/healthz", dict))[
                    "is_connected"
                ]

        for name in names:
            await wait_until(lambda name=name: is_healthy(name))

    async def wait_for_status(self, predicate):
        async def get_matching_status():
            status = await self.coordinator.get_status()
            return status if predicate(status) else None

        return await wait_until(get_matching_status)

    async def wait_for_deadline(self, offset_ms):
        """Return the first status whose time is `offset_ms` or more past the reveal deadline."""
        return await self.wait_for_status(
            lambda status: status.now_ms >= status.reveal_deadline_ms + offset_ms
        )

    def build_update(self, values=None, encode=tensors.encode_update):
        """Return an update that the scripted validator accepts, by default of random `values`."""
        if values is None:
            values = self._rng.integers(-3000, 3000, self.spec.value_count, np.int16)
        while True:
            gains = self._rng.integers(0, 1000, PARAMETERS.training.shard_sequence_count, np.int32)
            data = encode(self.spec, values, gains)
            if world.compute_true_measurement(compute_digest(data)).gain > world.REFERENCE.gain / 4:
                return data

    def sign_submission(self, round_number, model, data, is_packed=False):
        """`data` is an update, or only the `BlobRef` of one whose row gains are 0."""
        signing_key, pool_id = SigningKey.generate(), self.pool.pool_id
        blob = data if isinstance(data, BlobRef) else BlobRef(compute_digest(data), len(data))
        count = PARAMETERS.training.shard_sequence_count
        digest = compute_digest(bytes(4 * count) if data is blob else data[-4 * count :])
        reveal = Reveal(round_number, blob.digest, blob.size, os.urandom(32).hex(), digest)
        if is_packed or (data is not blob and tensors.is_packed_update(data)):
            reveal = replace(reveal, packed_sequence_count=count)
        commitment = compute_commitment(pool_id, model.digest, get_public_key(signing_key), reveal)
        commit = Commit(round_number, commitment, count, digest)
        bodies = (Reservation(round_number, 0), commit, reveal)
        return Submission(*(sign_message(signing_key, pool_id, body) for body in bodies), data)

    async def abandon_round(self):
        status = await self.coordinator.get_status()
        await self.coordinator.append_entries([entries.SkipRounds(status.round_number + 1)])
        return status

    async def open_reveal_window(self, updates=1, are_packed=False, **overrides):
        """Commit `updates` (files, or their count) in a new round and wait for its reveal phase."""
        if isinstance(updates, int):
            updates = [self.build_update() for _ in range(updates)]
        parameters = replace(PARAMETERS, **overrides)
        while True:
            status = await self.abandon_round()
            self.round_number = max(status.round_number, self.round_number) + 1
            submissions = [
                self.sign_submission(self.round_number, status.model, data, are_packed)
                for data in updates
            ]
            await self.coordinator.append_entries(
                [entries.SetParameters(parameters), entries.SetPaused(False)]
            )
            # The acknowledgement waits for the log archive, so a short round may already be over.
            status = await self.wait_for_status(lambda item: item.round_number >= self.round_number)
            await self.coordinator.append_entries([entries.SetPaused(True)])
            if status.round_number == self.round_number and await self._submit_commits(submissions):
                await self.wait_for_status(lambda status: status.phase is not Phase.COMMIT)
                return submissions
            parameters = replace(parameters, commit_window_ms=2 * parameters.commit_window_ms)

    async def _submit_commits(self, submissions):
        """Return False if the machine was too slow for the commit window."""
        client, slots = self.coordinator, asyncio.Semaphore(100)

        async def submit_commit(submission):
            async with slots:
                while not (await client.submit_reservation(submission.reservation)).body.shard_seed:
                    await asyncio.sleep(0.01)
                await client.submit_commit(submission.commit)

        results = await asyncio.gather(*map(submit_commit, submissions), return_exceptions=True)
        errors = [result for result in results if isinstance(result, Exception)]
        assert all(error.code is ErrorCode.COMMIT_LATE for error in errors), errors
        return not errors

    async def upload_reveals(self, submissions, client=None):
        client = client or self.client

        def upload_reveal(item):  # in a known order, so that a test can fail the first nodes
            names = client.placement.rank_nodes(item.blob.digest)
            return RevealUpload(client, item.reveal, item.data, names).obtain_receipt()

        return await asyncio.gather(*map(upload_reveal, submissions))

    async def put_message(self, name, path, message, data):
        """Send one upload request, without failover."""
        headers = {MESSAGE_HEADER: msgspec.json.encode(message).decode()}
        return await self.client.send_request(name, "PUT", path, dict, headers=headers, data=data)

    async def connect_to_node(self, name):
        url, ca_file = URL(self.client.urls[name]), self.pool.config.ca_file
        context = ssl.create_default_context(cafile=ca_file) if url.scheme == "https" else None
        return await asyncio.open_connection(url.host, url.port, ssl=context)

    async def open_upload(self, name, path, message, content_length):
        """Send only the head of an upload request, and return the connection's streams."""
        reader, writer = await self.connect_to_node(name)
        path = URL(self.client.urls[name]).path.rstrip("/") + path
        writer.write(self.encode_upload_head(path, message, content_length))
        return reader, writer

    def encode_upload_head(self, path, message, content_length):
        return (
            f"PUT {path} HTTP/1.1\r\nHost: test\r\nContent-Length: {content_length}\r\n"
            f"{MESSAGE_HEADER}: {msgspec.json.encode(message).decode()}\r\n\r\n".encode()
        )

    async def send_prefix(self, submission, size, name="storage-0"):
        """Have the node `name` receive `size` bytes of a reveal; return the open streams."""
        message, data = submission.reveal, submission.data
        reader, writer = await self.open_upload(name, "/v1/reveals", message, len(data))
        writer.write(data[:size])

        async def has_prefix():
            path = f"/v1/reveals/{self.round_number}/{message.key}"
            return (await self.client.send_request(name, "GET", path, UploadState)).offset == size

        await wait_until(has_prefix)
        return reader, writer

    def sign_sum(self, task, data, input_digest=None):
        input_digest, digest = input_digest or compute_sum_input_digest(task), compute_digest(data)
        claim = build_claim(self.spec, self.round_number, task, input_digest, digest, len(data))
        return world.sign_body(self.pool.pool_id, VALIDATOR, claim)

    async def compute_sum(self, task):
        async def fetch_term(item):
            data = await self.client.fetch_blob(item.blob)
            if item.sequence_count is None:
                return tensors.decode_sum(item.value_count, data), item.weight
            return tensors.decode_update(self.spec, item.sequence_count, data)[0], item.weight

        terms = await asyncio.gather(*map(fetch_term, task.inputs))
        return compute_weighted_sum(self.spec.value_count, terms)

    async def answer_tasks(self):
        """Answer tasks until the round is final; yield each sum that storage nodes join."""
        number, client = self.round_number, self.coordinator
        opening, challenge = await client.get_opening(number), await client.get_challenge(number)
        validator = ScriptedValidator(self.pool.pool_id, opening, VALIDATOR, self.spec)
        signing_key = world.get_signing_key(VALIDATOR)
        while not (
            feed := await client.get_feed(number, signing_key, validator.cursor)
        ).is_finished:
            for task in validator.read_events(feed.events):
                message = validator.build_answer(task, challenge).message
                if isinstance(task, tasks.ReportTask):
                    await client.submit_reports([message])
                elif isinstance(task, tasks.GradientTask):
                    values = np.ones(self.spec.value_count, np.int16)
                    await self.upload_sum(task, values, message.body.input_digest)
                elif not (task.divisor or task.part_length):
                    yield task
                else:
                    await self.upload_sum(task, await self.compute_sum(task))

    async def upload_sum(self, task, values, input_digest=None):
        data = tensors.encode_sum(values)
        await self.client.upload_sum(self.sign_sum(task, data, input_digest), data)

    async def finish_round(self):
        """Answer all tasks correctly and return the round's header."""
        async for task in self.answer_tasks():
            await self.upload_sum(task, await self.compute_sum(task))
        return await self.coordinator.get_header(self.round_number, wait=True)

    async def reveal_before_seal(self, update_count, window_ms=1000, **overrides):
        """Reveal `update_count` updates in a window of `window_ms`, or longer if they miss that."""
        while True:
            submissions = await self.open_reveal_window(
                update_count, reveal_window_ms=window_ms, **overrides
            )
            try:
                await self.upload_reveals(submissions)
                return submissions
            except RefusedError as error:
                assert error.code is ErrorCode.REVEAL_LATE and window_ms < 30_000
                window_ms *= 2


async def read_raw_response(reader):
    """Return the decoded JSON body of the HTTP response on `reader`."""
    head = (await reader.readuntil(b"\r\n\r\n")).lower()
    size = int(head.split(b"content-length:")[1].split(b"\r\n")[0])
    return msgspec.json.decode(await reader.readexactly(size))
