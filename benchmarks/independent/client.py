"""Drives worker keys against a running pool and records every request. It needs only URLs."""

import argparse
import asyncio
import contextlib
import random
import time
from pathlib import Path

import aiohttp
import numpy as np
import safetensors.numpy
from peft_model import PeftModel
from recorder import Recorder
from updates import HONEST_COUNT, UpdateGenerator
from wire import PHASES, Identity, compute_digest, decode_model, hash_tagged

POLL_INTERVAL_S = 0.2
AUDIT_TIMEOUT_S = 240
AUDIT_CONCURRENCY = 16
ORIGINAL_BEHAVIORS = ("honest", "predictor")  # acknowledged before their copies are committed


class Client:
    def __init__(self, options, recorder):
        self._options, self._recorder = options, recorder
        self._urls = options.urls.split(",")
        self._position = (0, PHASES.index("final"))
        self._training_lock = asyncio.Lock()
        self._acknowledged_digests = set()

    async def join_pool(self):
        pool = await self._recorder.fetch_json(self._urls, "/v1/pool")
        self._pool_id, self._spec = pool["pool_id"], pool["genesis"]["model"]
        self._storage_urls = [node["url"] for node in pool["storage_nodes"]]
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

    async def poll_coordinator(self, url):
        """Read from `url` alone, so that a stale coordinator cannot hide behind failover."""
        keys = [Identity(self._options.seed, "honest", index).key for index in range(HONEST_COUNT)]
        while True:
            key = random.choices(keys, [4.0**-index for index in range(len(keys))])[0]
            number = max(1, self._position[0] - random.randrange(2))
            paths = ["/v1/status", "/v1/status", f"/v1/accounts/{key}", f"/v1/rounds/{number}"]
            event = await self._recorder.send_request(url, random.choice(paths))
            if event["status"] == 200 and event["path"] == "/v1/status":
                status = event["response"]
                position = status["round_number"], PHASES.index(status["phase"])
                self._position = max(self._position, position)
            await asyncio.sleep(POLL_INTERVAL_S)

    async def wait_for_phase(self, number, phase):
        while self._position < (number, PHASES.index(phase)):
            await asyncio.sleep(POLL_INTERVAL_S)

    async def run_rounds(self):
        """Submit in each round that opens within `duration_s`; return the last one's number."""
        end_s, number = time.monotonic() + self._options.duration_s, self._position[0] - 1
        async with asyncio.TaskGroup() as group:
            while time.monotonic() < end_s:
                number += 1
                await self.wait_for_phase(number, "commit")
                group.create_task(self._run_round(number, group))
                await self.wait_for_phase(number, "final")
                print(f"round {number} is final", flush=True)
                group.create_task(self._read_round(number, self._urls))
        return number

    async def _run_round(self, number, group):
        opening = await self._recorder.fetch_json(self._urls, f"/v1/rounds/{number}/opening")
        adapter = decode_model(self._spec, await self._fetch_blob(opening["model"]))
        filler_count = self._options.filler_count // (1, 16, 4)[number % 3]
        updates = self._generator.generate_updates(opening, adapter, filler_count)
        async with self._training_lock:
            while self._position == (number, 0):
                if (update := await asyncio.to_thread(next, updates, None)) is None:
                    break
                commit = group.create_task(self._commit_update(opening, *update))
                group.create_task(self._reveal_update(commit, update[0], update[2]))
                if update[0].behavior in ORIGINAL_BEHAVIORS:
                    await commit

    async def _commit_update(self, opening, identity, sequence_count, data):
        """Return (signed commit, reveal body) of each acknowledged commitment."""
        number, behavior = opening["round_number"], identity.behavior
        if behavior == "late-commit":
            await self.wait_for_phase(number, "reveal")

        async def send_commit():
            reveal = {"round_number": number, "digest": compute_digest(data), "size": len(data)}
            reveal["salt"] = random.randbytes(32).hex()
            scope = self._pool_id, opening["model"]["digest"], identity.key
            body = {"round_number": number, "commitment": hash_tagged("commitment", *scope, reveal)}
            nonce = identity.derive_shard_nonce(opening["shard_seed"])
            body |= {"sequence_count": sequence_count, "shard_nonce": nonce, "ticket_nonce": 0}
            message = identity.sign_body("commit", self._pool_id, body)
            event = await self._recorder.retry_request(
                self._urls, "/v1/commits", "POST", message, behavior=behavior
            )
            return [(message, reveal)] if event["status"] == 200 else []

        commits = [send_commit() for _ in range(3 if behavior == "equivocator" else 1)]
        return [item for items in await asyncio.gather(*commits) for item in items]

    async def _reveal_update(self, commit_task, identity, data):
        behavior, retry_request = identity.behavior, self._recorder.retry_request
        for commit, reveal in await commit_task:
            number = reveal["round_number"]
            if behavior == "withheld":
                return
            if behavior == "other-salt":
                reveal["salt"] = random.randbytes(32).hex()
            if behavior == "other-bytes":
                data = data[:-1] + bytes([data[-1] ^ 1])
            await self.wait_for_phase(number, "score" if behavior == "late-reveal" else "reveal")
            if behavior == "filler":  # some of these arrive just before or after the deadline
                await asyncio.sleep(random.triangular(0, self._options.reveal_spread_s))
            message = identity.sign_body("reveal", self._pool_id, reveal)
            upload = self._storage_urls, "/v1/reveals", "PUT", message, data, behavior
            if (await retry_request(*upload))["status"] == 200:
                self._acknowledged_digests.add(reveal["digest"])
            if behavior != "filler":
                await self.wait_for_phase(number, "final")
                await retry_request(*upload)
                await retry_request(self._urls, "/v1/commits", "POST", commit, behavior=behavior)

    async def _read_round(self, number, urls):
        record = await self._recorder.fetch_json(urls, f"/v1/rounds/{number}/record")
        for purpose in record["body"]["batches"]:
            await self._recorder.fetch_json(urls, f"/v1/rounds/{number}/batches/{purpose}")
        header, opening = record["header"], record["body"]["opening"]
        for blob in filter(None, [opening["model"], header["model"], header["velocity"]]):
            await self._fetch_blob(blob)
        return record

    async def audit_pool(self, last_round):
        """Read every round from every coordinator, and every acknowledged reveal from storage."""
        digests = set(self._acknowledged_digests)
        for url in self._urls:
            for number in range(1, last_round + 1):
                updates = (await self._read_round(number, [url]))["body"]["updates"]
                digests |= {update["reveal"]["digest"] for update in updates if update["reveal"]}

        async def fetch_blobs():
            while digests:
                await self._fetch_blob({"digest": digests.pop()})

        await asyncio.gather(*(fetch_blobs() for _ in range(AUDIT_CONCURRENCY)))
        for url in self._urls:
            await self._recorder.fetch_json([url], "/v1/stakes")
            path = f"/v1/settlement?first_round=1&last_round={last_round}"
            await self._recorder.fetch_json([url], path)


async def run_client(options):
    async with aiohttp.ClientSession(connector=aiohttp.TCPConnector(limit=0)) as session:
        client = Client(options, Recorder(session, options.output_directory))
        async with asyncio.TaskGroup() as group:
            urls = options.urls.split(",")
            pollers = [group.create_task(client.poll_coordinator(url)) for url in urls]
            await client.wait_for_phase(1, "commit")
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
    parser.add_argument("--duration-s", type=float, default=360)
    parser.add_argument("--filler-count", type=int, default=160, help="most noise keys in a round")
    parser.add_argument("--reveal-spread-s", type=float, default=10)
    arguments = parser.parse_args()
    random.seed(arguments.seed)
    asyncio.run(run_client(arguments))
