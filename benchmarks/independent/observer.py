"""Reads the pool from every node, and asks for what must stay secret."""

import asyncio
import json
import random
import time

from benchmarks.independent.wire import PHASES, Identity

STATUS_INTERVAL_S = 0.1
READ_INTERVAL_S = 0.1
SCORE_BATCH_COUNT = 2


class Observer:
    """Keeps the newest status that any coordinator has returned."""

    def __init__(self, recorder, pool):
        self.recorder, self.pool_id = recorder, pool["pool_id"]
        self.genesis = json.loads(pool["genesis_json"])
        self.coordinator_urls = pool["coordinator_urls"]
        self.storage_urls = [node["url"] for node in pool["storage_nodes"]]
        self.status = {"round_number": 0, "phase": "final", "version": -1, "now_ms": 0}
        self._status_start_s = 0.0  # of the request that returned `status`
        self._internal_urls = pool["internal_urls"]
        self._waiters = {}

    def get_time_bounds(self):
        """Return a lower and an upper bound of the current pool time."""
        now_ms, age_s = self.status["now_ms"], time.monotonic() - self._status_start_s
        return {"min_time_ms": now_ms, "max_time_ms": now_ms + round(1000 * age_s)}

    async def fetch_json(self, path):
        return await self.recorder.fetch_json(self.coordinator_urls, path)

    async def fetch_blob(self, blob):
        return await self.recorder.fetch_blob(self.storage_urls, blob["digest"])

    async def post_body(self, identity, domain, resource, body, unsigned_fields=None, **labels):
        message = identity.sign_body(domain, self.pool_id, body) | (unsigned_fields or {})
        uses_home = resource != "payout-addresses" and int(identity.key, 16) % 3
        urls = self.storage_urls if uses_home else self.coordinator_urls
        return await self.recorder.retry_request(urls, f"/v1/{resource}", "POST", message, **labels)

    def is_round_lost(self, number):
        return any(first <= number <= last for first, last in self.status.get("lost_rounds", ()))

    async def wait_for_status(self, condition):
        if not condition(self.status):
            self._waiters[event := asyncio.Event()] = condition
            await event.wait()
        return self.status

    def _wake_waiters(self):
        for event, condition in list(self._waiters.items()):
            if condition(self.status):
                del self._waiters[event]
                event.set()

    async def wait_for_phase(self, round_number, phase):
        await self.wait_for_status(
            lambda status: (
                (status["round_number"], PHASES.index(status["phase"]))
                >= (round_number, PHASES.index(phase))
            )
        )

    async def poll_status(self, url):
        while True:
            event = await self.recorder.send_request(url, "/v1/status")
            if event["status"] == 200:
                statuses = (event["response"], self.status)
                self.status = max(statuses, key=lambda item: (item["version"], item["now_ms"]))
                if self.status is event["response"]:
                    self._status_start_s = event["start_s"]
                self._wake_waiters()
            await asyncio.sleep(STATUS_INTERVAL_S)

    async def poll_publications(self, url):
        version = 0
        while True:
            path = f"/v1/publication?after_version={version}&wait_ms=3000"
            event = await self.recorder.send_request(url, path)
            if publication := event["response"].get("publication"):
                version = publication["body"]["status"]["version"]
            await asyncio.sleep(READ_INTERVAL_S)

    async def wait_for_result(self, round_number, key):
        """Long-poll random storage nodes until one has published round `round_number`."""
        path = f"/v1/publication?round_number={round_number}&key={key}&wait_ms=3000"
        while True:
            event = await self.recorder.send_request(
                random.choice(self.storage_urls), path, round_number=round_number, worker_key=key
            )
            if event["response"].get("publication"):
                return
            await asyncio.sleep(1)

    async def fetch_score_batches(self, round_number):
        """Read the batches as soon as they are public, because a restore may lose the round."""
        await self.wait_for_phase(round_number, "reveal")
        for index in range(SCORE_BATCH_COUNT):
            path = f"/v1/rounds/{round_number}/batches/score?index={index}"
            await self.recorder.retry_request(self.coordinator_urls, path)

    async def wait_for_mean(self, round_number):
        """Long-poll random storage nodes until one sends the packed mean, or has none."""
        path = f"/v1/means/{round_number}?wait_ms=3000&may_pack=true"
        while True:
            url = random.choice(self.storage_urls)
            event = await self.recorder.send_request(url, path, timeout_s=30)
            if event["status"] in (200, 404) or self.is_round_lost(round_number):
                return
            await asyncio.sleep(1)

    async def poll_records(self, url, keys):
        while True:
            number = max(1, self.status["round_number"] - random.choice([0, 1, 1, 2, 5]))
            paths = [f"/v1/rounds/{number}{suffix}" for suffix in ("", "/opening", "/audits")]
            paths += [f"/v1/accounts/{key}" for key in random.sample(keys, 3)]
            paths += [f"/v1/settlements/{random.randint(1, number)}"]
            await self.recorder.send_request(url, random.choice(paths))
            await asyncio.sleep(READ_INTERVAL_S)

    async def probe_secrets(self):
        """Label each request with the round and the phase before which it must fail."""
        while True:
            number = self.status["round_number"] + random.choice([0, 0, 1])
            phases = {
                "challenge": "reveal",
                "batches/step": "score",
                "batches/step?index=1": "score",
            }
            phases |= {f"batches/score?index={index}": "reveal" for index in (-1, 0, 1, 2, 3)}
            phases |= dict.fromkeys(
                ["record", "audits", "updates", "validators", "summary"], "final"
            )
            probes = [
                (self.coordinator_urls + self._internal_urls, f"/v1/rounds/{number}/{name}", phase)
                for name, phase in phases.items()
            ]
            probes.append((self.storage_urls, f"/v1/means/{number}", "score"))
            urls, path, phase = random.choice(probes)
            await self.recorder.send_request(
                random.choice(urls), path, timeout_s=1, secret_until=[number, PHASES.index(phase)]
            )
            await asyncio.sleep(READ_INTERVAL_S)

    async def probe_credentials(self, opening):
        """Request other keys' shards and tasks, and the held-out file, without credentials."""
        number, intruder = opening["round_number"], Identity("intruder", "intruder")
        validator = {"key": random.choice(opening["validators"])}
        worker = {"key": opening["parameters"]["reference_workers"][0]}

        def sign_fields(domain, **fields):
            return intruder.sign_body(domain, self.pool_id, {"round_number": number} | fields)

        report = sign_fields("report/2", task_id=0, input_digest="0" * 64, values="", token_count=0)
        commit = sign_fields(
            "commit/2", commitment="0" * 64, sequence_count=8, declarations_digest="0" * 64
        )
        commit["declarations"] = ""
        feed_path = f"/v1/rounds/{number}/feeds/{validator['key']}?cursor=0"
        feed_headers = {"Hearthline-Signature": sign_fields("feed")["signature"]}
        held_out_path = f"/v1/blobs/{opening['data'][0]['held_out_digest']}"
        items = {"offset": 0, "item_size": 256, "indexes": [1]}
        coordinator = random.choice(self.coordinator_urls + self._internal_urls)
        storage = random.choice(self.storage_urls)
        for codes, *request in [
            (["bad_signature"], coordinator, feed_path, "GET", None, None, feed_headers),
            (["bad_signature"], coordinator, "/v1/reports", "POST", [report | validator]),
            (
                ["bad_signature"],
                *(coordinator, "/v1/reservations", "POST"),
                sign_fields("reservation", ticket_nonce=0) | worker,
            ),
            (["no_reservation", "commit_late"], coordinator, "/v1/commits", "POST", commit),
            (["not_found"], storage, held_out_path),
            (["not_found"], storage, f"{held_out_path}/items", "POST", items),
        ]:
            await self.recorder.send_request(*request, timeout_s=2, expected_codes=codes)
