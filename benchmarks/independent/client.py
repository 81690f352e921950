"""Drives worker keys against a running pool and records every request. It needs only URLs."""

import argparse
import asyncio
import contextlib
import random
import time
from pathlib import Path

import aiohttp
import numpy as np
import probes
import safetensors.numpy
from observer import Observer
from peft_model import PeftModel
from recorder import Recorder
from submitter import Submitter
from updates import HONEST_COUNT, UpdateGenerator
from wire import Identity, decode_batch, decode_model, has_signed_url

AUDIT_TIMEOUT_S = 240
AUDIT_CONCURRENCY = 16
ORIGINAL_BEHAVIORS = ("honest", "predictor")  # acknowledged before their copies are committed
FILLER_COUNTS = (None, 10, 160, 40)  # by round; None is a flood of more than `max_workers` keys


class Client:
    def __init__(self, options, recorder):
        self._options, self._recorder = options, recorder
        self._urls = options.urls.split(",")
        self._identities = [Identity(options.seed, "honest", i) for i in range(HONEST_COUNT)]
        self.observer = Observer(recorder, [identity.key for identity in self._identities])
        self._training_lock = asyncio.Lock()

    async def join_pool(self):
        pool = self._pool = await self._recorder.fetch_json(self._urls, "/v1/pool")
        if not all(has_signed_url(pool, url) for url in self._urls):
            raise ValueError(f"the pool has not signed each of {self._urls}")
        self._spec = pool["genesis"]["model"]
        self._storage_urls = [node["url"] for node in pool["storage_nodes"]]
        self._submitter = Submitter(self._recorder, self.observer, pool)
        self.observer.validator_keys = list(pool["genesis"]["stakes"])
        base_directory = self._options.output_directory / "base"
        base_directory.mkdir()
        for name, blob in self._spec["base_files"].items():
            (base_directory / Path(name).name).write_bytes(await self._fetch_blob(blob))
        data = await self._fetch_blob(pool["genesis"]["data"]["training"])
        tokens = np.array(safetensors.numpy.load(data)["tokens"])
        model = await asyncio.to_thread(PeftModel, self._spec, base_directory)
        self._generator = UpdateGenerator(self._options.seed, self._spec, model, tokens)

    async def _fetch_blob(self, blob):
        return await self._recorder.fetch_blob(self._storage_urls, blob["digest"])

    async def run_rounds(self):
        """Submit in each round that opens within `duration_s`; return the last one's number."""
        observer, recorder, seed = self.observer, self._recorder, self._options.seed
        end_s, number = time.monotonic() + self._options.duration_s, observer.position[0] - 1
        async with asyncio.TaskGroup() as group:
            while time.monotonic() < end_s:
                number += 1
                for url in self._storage_urls:
                    group.create_task(observer.poll_mean(url, number))
                await observer.wait_for_phase(number, "commit")
                for coroutine in [
                    self._run_round(number, group),
                    probes.send_invalid_requests(recorder, self._pool, seed, number),
                    probes.send_invalid_reports(recorder, self._pool, seed, number),
                    probes.change_payout_address(recorder, self._pool, self._identities[1], number),
                ]:
                    group.create_task(coroutine)
                await observer.wait_for_phase(number, "final")
                if number in observer.means:
                    self._generator.disclosed_means.append(observer.means[number].astype(float))
                print(time.strftime("%T"), f"round {number} is final", flush=True)
                group.create_task(self._read_round(number, self._urls))
        return number

    async def _run_round(self, number, group):
        opening = await self._recorder.fetch_json(self._urls, f"/v1/rounds/{number}/opening")
        adapter = decode_model(self._spec, await self._fetch_blob(opening["model"]))
        parameters, filler_commits = opening["parameters"], []
        window_s = parameters["reveal_window_ms"] / 1000
        is_flood = (filler_count := FILLER_COUNTS[number % len(FILLER_COUNTS)]) is None
        filler_count = filler_count or parameters["max_workers"] * 11 // 10
        updates = self._generator.generate_updates(opening, adapter, filler_count, not is_flood)
        async with self._training_lock:
            while self.observer.position == (number, 0):
                if (update := await asyncio.to_thread(next, updates, None)) is None:
                    break
                identity, _, data = update
                if identity.behavior == "honest":
                    await asyncio.gather(*filler_commits)
                commit = group.create_task(self._submitter.commit_update(opening, *update))
                delay_s = 0
                if identity.behavior == "filler":
                    filler_commits.append(commit)
                    # A flood comes in two bursts. Other fillers straddle the deadline.
                    burst_s = random.choice([0, window_s - 1.5])
                    delay_s = burst_s if is_flood else random.triangular(0, 1.25 * window_s)
                group.create_task(self._submitter.reveal_update(commit, identity, data, delay_s))
                if identity.behavior in ORIGINAL_BEHAVIORS:
                    await commit

    async def _read_round(self, number, urls):
        fetch_json = self._recorder.fetch_json
        record = await fetch_json(urls, f"/v1/rounds/{number}/record")
        for purpose in record["body"]["batches"]:
            batch = await fetch_json(urls, f"/v1/rounds/{number}/batches/{purpose}")
            self._generator.disclosed_batches.append(decode_batch(batch))
        header, opening = record["header"], record["body"]["opening"]
        for blob in filter(None, [opening["model"], header["model"], header["velocity"]]):
            await self._fetch_blob(blob)
        await fetch_json(urls, f"/v1/settlement?first_round=1&last_round={number}")
        return record

    async def _fetch_blobs(self, urls, digests):
        async def fetch_remaining_blobs():
            while remaining_digests:
                await self._recorder.fetch_blob(urls, remaining_digests.pop())

        remaining_digests = list(digests)
        await asyncio.gather(*(fetch_remaining_blobs() for _ in range(AUDIT_CONCURRENCY)))

    async def audit_pool(self, last_round):
        """Read every round from every coordinator, and every acknowledged reveal from storage."""
        digests = set(self._submitter.acknowledged_digests)
        for url in self._urls:
            for number in range(1, last_round + 1):
                updates = (await self._read_round(number, [url]))["body"]["updates"]
                digests |= {update["reveal"]["digest"] for update in updates if update["reveal"]}
        await self._fetch_blobs(self._storage_urls, digests)
        for url in self._urls:
            await self._recorder.fetch_json([url], "/v1/pool")
            await self._recorder.fetch_json([url], "/v1/stakes")
        await asyncio.gather(*(self._fetch_blobs([url], digests) for url in self._storage_urls))


async def run_client(options):
    async with aiohttp.ClientSession(connector=aiohttp.TCPConnector(limit=0)) as session:
        client = Client(options, Recorder(session, options.output_directory))
        async with asyncio.TaskGroup() as group:
            urls = options.urls.split(",")
            pollers = [group.create_task(client.observer.poll_coordinator(url)) for url in urls]
            await client.observer.wait_for_phase(1, "commit")
            await client.join_pool()
            # After a timeout, the checker reports the incomplete audit as a violation.
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(options.duration_s + AUDIT_TIMEOUT_S):
                    await client.audit_pool(await client.run_rounds())
            for poller in pollers:
                poller.cancel()


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("urls", help="coordinator URLs, separated by commas")
    parser.add_argument("output_directory", type=Path)
    parser.add_argument("--seed", type=int, required=True)
    parser.add_argument("--duration-s", type=float, default=420)
    arguments = parser.parse_args()
    random.seed(arguments.seed)
    asyncio.run(run_client(arguments))
