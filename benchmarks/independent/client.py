"""Runs the simulated workers and the operator's settlements until the pool has stopped."""

import asyncio
import contextlib
import dataclasses
import itertools
import json
import shutil
import sys
from concurrent.futures import ThreadPoolExecutor

import msgspec
import numpy as np

from benchmarks.independent import wire
from benchmarks.independent.behaviors import (
    BEHAVIORS,
    NOISE,
    REFUSED,
    VETTED,
    list_identities,
    list_vetted_cheaters,
)
from benchmarks.independent.history import OPERATOR_FILE, read_events
from benchmarks.independent.library_worker import submit_through_library
from benchmarks.independent.nodes import read_urls
from benchmarks.independent.observer import Observer
from benchmarks.independent.recorder import Recorder, RoundLostError, create_session
from benchmarks.independent.schedules import get_deadline_fault
from benchmarks.independent.streams import StreamReader
from benchmarks.independent.submitter import Submitter
from benchmarks.independent.updates import PublicData, UpdateBuilder, build_copy, build_noise
from hearthline.client import sessions
from hearthline.client.home import HomeClient
from hearthline.model.kernels import set_thread_count
from hearthline.model.network import Network
from hearthline.pool.keys import load_key
from hearthline.protocol.genesis import ModelSpec
from hearthline.worker.connection import connect_pool

FLOOD_INTERVAL = 3  # in rounds
SWITCH_INTERVAL_S = 0.0001  # the event loop waits this long for the training thread after each I/O


def has_stopped(status):
    is_stopped = status["phase"] == "final" and status.get("stop_reason")
    return is_stopped and not status["pending_amount"] and not status["deferred_amount"]


@dataclasses.dataclass
class Job:
    spec: dict
    network: Network
    training_rows: np.ndarray
    public: PublicData | None = None


class Client:
    def __init__(self, observer, options, tasks):
        self._observer, self._options, self._tasks = observer, options, tasks
        self._identities = list_identities(options)
        self._rng = np.random.default_rng(options.seed)
        self._model_thread = ThreadPoolExecutor(1, initializer=set_thread_count, initargs=[1])
        self._jobs, self._homes = {}, {}

    async def connect_workers(self, stack):
        """Open the standard client of each `library-worker`, until `stack` closes."""
        connection = await stack.enter_async_context(connect_pool(self._observer.coordinator_urls))
        for identity in (item for item in self._identities if item.behavior == "library-worker"):
            session = await stack.enter_async_context(sessions.create_session())
            self._homes[identity] = HomeClient(connection.pool, connection.coordinator, session)

    async def run_rounds(self):
        observer, number = self._observer, 0
        await self._load_job(1)
        payees = [item for item in self._identities if BEHAVIORS[item.behavior].category != NOISE]
        keys = [identity.key for identity in payees] + list(observer.genesis["stakes"])
        readers = [
            observer.probe_secrets(),
            *map(observer.poll_publications, observer.storage_urls),
        ]
        signing_key = load_key(self._options.pool_directory / "nodes" / "validator-2" / "key")
        validator, urls = wire.Identity(0, "validator", 0, signing_key), observer.coordinator_urls
        for index, url in enumerate(urls):
            stream = StreamReader(observer, validator, urls[index:] + urls[:index])
            readers.append(stream.follow_rounds())
            readers += [observer.poll_status(url), observer.poll_records(url, keys)]
        readers = list(map(self._tasks.create_task, readers))
        await self._set_addresses(payees[::2])  # the others' pay is carried forward
        async with asyncio.TaskGroup() as rounds:
            while not has_stopped(status := await self._wait_for_round(number + 1)):
                number = status["round_number"]
                rounds.create_task(self._run_round(number))
        await self._set_addresses(payees)
        await self._read_final_state(status["round_number"], keys)
        for reader in readers:
            reader.cancel()

    async def _wait_for_round(self, number):
        return await self._observer.wait_for_status(
            lambda status: status["round_number"] >= number or has_stopped(status)
        )

    def _load_job(self, number):
        """Return an awaitable of the `Job`, which is downloaded once."""
        if number not in self._jobs:
            self._jobs[number] = self._tasks.create_task(self._download_job(number))
        return asyncio.shield(self._jobs[number])

    async def _download_job(self, number):
        observer, directory = self._observer, self._options.output_directory / f"base-{number}"
        job = await observer.fetch_json(f"/v1/jobs/{number}") if number > 1 else observer.genesis
        directory.mkdir()
        for name, blob in job["model"]["base_files"].items():
            (directory / name).write_bytes(await observer.fetch_blob(blob))
        network = Network(msgspec.convert(job["model"], ModelSpec), directory)
        data = await observer.fetch_blob(job["data"]["training"])
        return Job(job["model"], network, wire.decode_tensor(data, "tokens"))

    async def _set_addresses(self, identities):
        for identity in identities:
            body = {"address": f"account-{identity.key[:8]}", "sequence_number": 1}
            await self._observer.post_body(identity, "payout-address", "payout-addresses", body)

    async def _run_command(self, *arguments, **labels):
        command = [sys.executable, "-m", "hearthline", *map(str, arguments)]
        process = await asyncio.create_subprocess_exec(
            *command, stdout=asyncio.subprocess.PIPE, stderr=asyncio.subprocess.STDOUT
        )
        output, _ = await process.communicate()
        labels |= {"exit_code": process.returncode, "output": output.decode()[-1000:]}
        self._observer.recorder.append_event(kind="command", name=arguments[0], **labels)

    async def _settle_rewards(self, **labels):
        is_first = not (await self._observer.fetch_json("/v1/settlements"))["settlements"]
        arguments = ["--paid-through-round=0"] if is_first else []
        await self._run_command("settle", self._options.pool_directory, *arguments, **labels)

    async def _run_model(self, *call):
        return await asyncio.get_running_loop().run_in_executor(self._model_thread, *call)

    async def _run_round(self, number):
        """Take part in a round until it is final or lost, and settle after every second one."""
        try:
            async with asyncio.TaskGroup() as tasks:
                watcher = tasks.create_task(self._raise_if_lost(number))
                await self._submit_and_read(number)
                watcher.cancel()
        except* RoundLostError:
            pass
        if number % 2 == 0:
            await asyncio.gather(self._settle_rewards(), self._settle_rewards())

    async def _raise_if_lost(self, number):
        await self._observer.wait_for_status(lambda _: self._observer.is_round_lost(number))
        raise RoundLostError(number)

    async def _submit_and_read(self, number):
        observer = self._observer
        opening = await observer.fetch_json(f"/v1/rounds/{number}/opening")
        if not opening["capacity"]:
            return
        if fault := get_deadline_fault(self._options, number):
            observer.recorder.append_event(kind="fault", round_number=number, fault=fault._asdict())
        trainer, *_ = await asyncio.gather(
            self._submit_updates(opening),
            observer.wait_for_mean(number),
            observer.fetch_score_batches(number),
        )
        await observer.wait_for_phase(number, "final")
        await observer.wait_for_mean(number)
        body, accepted_values, batches = await self._fetch_round(number)
        if accepted_values:
            job = await self._load_job(opening["job_number"])
            rows = np.concatenate([*([job.public.held_out_rows] if job.public else []), *batches])
            job.public = PublicData(body["challenge"]["rules"], accepted_values, rows, trainer)

    async def _submit_updates(self, opening):
        """Run every key's round, and return the round's trainer."""
        observer, submitter = self._observer, Submitter(self._observer, opening)
        job = await self._load_job(opening["job_number"])
        identities, rows = list(self._identities), job.training_rows
        for event in read_events(self._options.directory / OPERATOR_FILE):
            if event["kind"] == "cheating-round" and event["first_round"] == submitter.round_number:
                identities[:0] = list_vetted_cheaters(self._options, event["episode_index"])
        if opening["round_number"] % FLOOD_INTERVAL == 0:
            seed = f"{self._options.seed}/{opening['round_number']}"
            identities += [
                wire.Identity(seed, "flood", i) for i in range(self._options.flood_count)
            ]
        model_users = [
            item
            for item in identities
            if BEHAVIORS[item.behavior].category not in (NOISE, REFUSED, VETTED)
        ]

        async def submit_noise(identity):
            if not await submitter.reserve_slot(identity):
                return
            update = build_noise(opening, job.network.spec.value_count, self._rng)
            if identity.behavior == "vetted-cheater":
                update = build_copy(job.public, update)
            if home := self._homes.get(identity):
                await submit_through_library(home, observer, submitter, identity, update)
            else:
                await submitter.submit_update(identity, update)

        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(observer.probe_credentials(opening))
            seeds = asyncio.gather(*map(submitter.reserve_slot, model_users))
            for identity in (item for item in identities if item not in model_users):
                tasks.create_task(submit_noise(identity))
            model = await observer.fetch_blob(opening["model"])
            adapter = wire.decode_model(job.spec, model)
            size = opening["procedure"]["shard_sequence_count"]
            shards = {
                identity: rows[wire.draw_shard_rows(seed, size, len(rows))]
                for identity, seed in zip(model_users, await seeds, strict=True)
                if seed
            }
            builder = await self._run_model(
                UpdateBuilder, job.network, opening, adapter, rows, job.public, self._rng
            )
            for identity, shard in shards.items():
                behavior = identity.behavior
                coalition = [shards[item] for item in shards if item.behavior == behavior]
                if update := await self._run_model(
                    builder.build_update, behavior, shard, coalition
                ):
                    tasks.create_task(submitter.submit_update(identity, update))
        return builder.trainer

    async def _fetch_round(self, number):
        """Return a final round's body, accepted values and score batches."""
        observer, path = self._observer, f"/v1/rounds/{number}"
        record = await observer.fetch_json(f"{path}/record")
        body, header = record["body"], record["header"]
        for blob in filter(None, [body["opening"]["model"], header["model"], header["velocity"]]):
            await observer.fetch_blob(blob)
        job = await self._load_job(header["job_number"])
        values = [
            wire.decode_update(job.spec, await observer.fetch_blob(update["reveal"]))
            for update in body["updates"]
            if update["weight"]
        ]
        batches = [
            wire.decode_batch(await observer.fetch_json(f"{path}/batches/score?index={index}"))
            for index in range(len(body["score_batches"]))
        ]
        return body, values, batches

    async def _read_final_state(self, last_round, keys):
        observer, recorder = self._observer, self._observer.recorder
        await self._settle_rewards(must_succeed=True)
        urls = ",".join(observer.coordinator_urls)
        await self._run_command("verify", urls, "--first-round=1", must_succeed=True)
        for number in itertools.filterfalse(observer.is_round_lost, range(1, last_round + 1)):
            body, _, _ = await self._fetch_round(number)
            for url in observer.coordinator_urls:
                await recorder.fetch_json([url], f"/v1/rounds/{number}/record")
            for reveal in filter(None, (update["reveal"] for update in body["updates"])):
                for url in observer.storage_urls:
                    with contextlib.suppress(LookupError):
                        digest = await recorder.fetch_json([url], f"/v1/blobs/{reveal['digest']}")
                        recorder.append_event(kind="surviving-blob", digest=digest)
                        break
        for key in keys:
            await observer.fetch_json(f"/v1/accounts/{key}")
        for summary in (await observer.fetch_json("/v1/settlements"))["settlements"]:
            await observer.fetch_json(f"/v1/settlements/{summary['number']}")
        for path in (self._options.pool_directory / "settlements").glob("settlement-*.json"):
            recorder.append_event(kind="settlement-file", content=json.loads(path.read_text()))
        for path in self._options.pool_directory.glob("nodes/validator-*/usage.jsonl"):
            key = bytes(load_key(path.with_name("key")).verify_key).hex()
            for usage in read_events(path):
                recorder.append_event(kind="usage", key=key, **usage)


async def record_history(options):
    """Write the history of the pool in `options.pool_directory` to `options.output_directory`."""
    sys.setswitchinterval(SWITCH_INTERVAL_S)
    urls = list(read_urls(options.pool_directory, "coordinators").values())
    async with (
        asyncio.timeout(options.timeout_s),
        create_session() as session,
        contextlib.AsyncExitStack() as connections,
        asyncio.TaskGroup() as tasks,
    ):
        recorder = Recorder(session, options.output_directory)
        shutil.copy(options.pool_directory / "source.txt", options.output_directory)
        observer = Observer(recorder, await recorder.fetch_json(urls, f"/v1/pool?nonce={'0' * 32}"))
        client = Client(observer, options, tasks)
        await client.connect_workers(connections)
        await client.run_rounds()
