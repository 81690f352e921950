"""Commits and reveals one key's update, with the protocol errors that its behavior names."""

import asyncio
import itertools
import random

from wire import compute_digest, hash_tagged, replace_values

STATEMENT_WAIT_MS = 3000
RESUME_DELAY_S = 0.5
FORGERY_PROBABILITY = 0.1


def solve_ticket(shard_seed, key, bit_count):
    tickets = (hash_tagged("ticket", shard_seed, key, nonce) for nonce in itertools.count())
    return next(i for i, ticket in enumerate(tickets) if int(ticket, 16) >> 256 - bit_count == 0)


class Submitter:
    def __init__(self, recorder, observer, pool):
        self._recorder, self._observer, self._pool_id = recorder, observer, pool["pool_id"]
        self._urls = pool["coordinator_urls"]
        self._storage_urls = [node["url"] for node in pool["storage_nodes"]]
        self._honest_submission = None
        self.acknowledged_digests = set()

    async def commit_update(self, opening, identity, sequence_count, data):
        """Return (signed commit, reveal body) of each acknowledged commitment."""
        if identity.behavior == "late-commit":
            await self._observer.wait_for_phase(opening["round_number"], "reveal")
        if identity.behavior == "mean-commit":
            if (mean := await self._observer.wait_for_mean(opening["round_number"])) is None:
                return []
            data = replace_values(data, mean)
        commits = [
            self._send_commit(opening, identity, sequence_count, data)
            for _ in range(3 if identity.behavior == "equivocator" else 1)
        ]
        return list(filter(None, await asyncio.gather(*commits)))

    async def _send_commit(self, opening, identity, sequence_count, data):
        number, behavior = opening["round_number"], identity.behavior
        reveal = {"round_number": number, "digest": compute_digest(data), "size": len(data)}
        reveal["salt"] = random.randbytes(32).hex()
        scope = self._pool_id, opening["model"]["digest"], identity.key
        commitment = hash_tagged("commitment", *scope, reveal)
        if behavior == "honest":
            self._honest_submission = commitment, reveal
        if behavior == "stolen-commitment":
            commitment, reveal = self._honest_submission
        body = {"round_number": number, "commitment": commitment, "sequence_count": sequence_count}
        body["shard_nonce"] = identity.derive_shard_nonce(opening["shard_seed"])
        bit_count = 0  # the first attempt never has a ticket
        while True:
            nonce = solve_ticket(opening["shard_seed"], identity.key, bit_count)
            message = identity.sign_body("commit", self._pool_id, body | {"ticket_nonce": nonce})
            event = await self._post_commit(message, behavior)
            if event["response"].get("code") != "ticket_too_weak":
                return (message, reveal) if event["status"] == 200 else None
            bit_count = min(opening["parameters"]["max_ticket_bits"], bit_count + 4)

    async def _post_commit(self, message, behavior):
        """Sometimes race `message` with a forgery for its key, so that one batch can have both."""
        request, retry_request = (self._urls, "/v1/commits", "POST"), self._recorder.retry_request
        requests = [retry_request(*request, message, behavior=behavior)]
        if random.random() < FORGERY_PROBABILITY:
            forgery = message | {"body": message["body"] | {"commitment": "0" * 64}}
            requests.insert(0, retry_request(*request, forgery, expected_codes=["bad_signature"]))
        return (await asyncio.gather(*requests))[-1]

    async def reveal_update(self, commit_task, identity, data, delay_s):
        """Upload `delay_s` into the reveal window, then repeat both messages after finality."""
        behavior, retry_request = identity.behavior, self._recorder.retry_request
        wait_for_phase = self._observer.wait_for_phase
        for commit, reveal in await commit_task:
            number = reveal["round_number"]
            if behavior == "withheld":
                return
            if behavior == "other-salt":
                reveal["salt"] = random.randbytes(32).hex()
            if behavior == "other-bytes":
                data = data[:-1] + bytes([data[-1] ^ 1])
            if behavior == "mean-swap":
                if (mean := await self._observer.wait_for_mean(number)) is None:
                    return
                data = replace_values(data, mean)
                reveal["digest"] = compute_digest(data)
            message = identity.sign_body("reveal", self._pool_id, reveal)
            upload = self._storage_urls, "/v1/reveals", "PUT", message, data
            if behavior == "equivocator":  # too early, unless commits have just closed
                await retry_request(*upload)
            await wait_for_phase(number, "score" if behavior == "late-reveal" else "reveal")
            await asyncio.sleep(delay_s)
            if behavior == "resumed":
                await self._resume_upload(identity, message, data)
            if (await retry_request(*upload, behavior=behavior))["status"] == 200:
                self.acknowledged_digests.add(reveal["digest"])
            if behavior == "honest":
                await self._wait_for_statement(number, identity.key)
            if behavior != "filler":
                await wait_for_phase(number, "final")
                await retry_request(*upload, behavior=behavior)
                await retry_request(self._urls, "/v1/commits", "POST", commit, behavior=behavior)

    async def _resume_upload(self, identity, message, data):
        recorder, url = self._recorder, random.choice(self._storage_urls)
        await recorder.send_truncated_upload(url, message, data, len(data) // 2)
        await asyncio.sleep(RESUME_DELAY_S)
        path = f"/v1/reveals/{message['body']['round_number']}/{identity.key}"
        if offset := (await recorder.send_request(url, path))["response"].get("offset"):
            upload = url, "/v1/reveals", "PUT", message, data[offset:]
            await recorder.send_request(*upload, query={"offset": offset}, behavior="resumed")

    async def _wait_for_statement(self, number, key):
        path, response = f"/v1/rounds/{number}/statements/{key}", {}
        query = {"wait_ms": STATEMENT_WAIT_MS, "heartbeats": "true"}
        while not response.get("header"):
            response = await self._recorder.fetch_json(self._urls, path, query=query)
