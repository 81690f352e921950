"""One round's reservations, commits and reveals, timely or not."""

import asyncio
import base64
import secrets

from benchmarks.independent.wire import PHASES, compute_digest, hash_tagged, solve_ticket


class Submitter:
    """Labels a request `must_fail` if it knows that a promise forbids its acknowledgement."""

    def __init__(self, observer, opening):
        self._observer, self._recorder, self._opening = observer, observer.recorder, opening
        self._number = opening["round_number"]

    async def reserve_slot(self, identity):
        """Return the key's shard seed, or None if it has no slot."""
        nonce = solve_ticket(self._opening, identity.key)
        body = {"round_number": self._number, "ticket_nonce": nonce}
        while True:
            event = await self._observer.post_body(identity, "reservation", "reservations", body)
            if event["status"] != 200:
                return None
            if shard_seed := event["response"]["body"]["shard_seed"]:
                return shard_seed
            await self._wait_for_deadline("draw_deadline_ms")

    async def submit_update(self, identity, update):
        data, behavior = update.encode_file(), identity.behavior
        self._recorder.append_event(
            kind="update",
            round_number=self._number,
            key=identity.key,
            behavior=behavior,
            is_trained=update.replayed_values is not None,
        )
        if behavior == "late-committer":
            await self._wait_for_deadline("commit_deadline_ms")
        attempts = range(3 if behavior == "equivocator" else 1)
        reveals = await asyncio.gather(
            *(self._send_commit(identity, update, data) for _ in attempts)
        )
        await self._observer.wait_for_phase(self._number, "reveal")
        if behavior == "tolerance-user":  # the sketch's seed is public before the reveal
            challenge = await self._observer.fetch_json(f"/v1/rounds/{self._number}/challenge")
            tolerance = self._opening["parameters"]["audit_tolerance"]
            if not update.is_within_tolerance(challenge["seed"], 0.7 * tolerance):
                return
        for reveal in filter(None, reveals):
            message = identity.sign_body("reveal", self._observer.pool_id, reveal)
            await self._send_reveal(behavior, message, data)

    async def _wait_for_deadline(self, name):
        await self._observer.wait_for_status(
            lambda status: (
                (status["round_number"], PHASES.index(status["phase"]))
                > (self._number, PHASES.index("reveal"))
                or status["now_ms"] > status[name]
            )
        )

    async def _send_commit(self, identity, update, data):
        """Return the `Reveal` if its commitment was acknowledged."""
        reveal = {"round_number": self._number, "digest": compute_digest(data), "size": len(data)}
        reveal["salt"] = secrets.token_hex(32)
        declarations = data[-4 * len(update.row_gains) :]
        reveal["declarations_digest"] = compute_digest(declarations)
        scope = self._observer.pool_id, self._opening["model"]["digest"], identity.key
        body = {
            "round_number": self._number,
            "commitment": hash_tagged("commitment", *scope, reveal),
            "sequence_count": len(update.row_gains),
            "declarations_digest": reveal["declarations_digest"],
        }
        fields = {"declarations": base64.b64encode(declarations).decode()}
        event = await self._observer.post_body(
            identity,
            "commit/2",
            "commits",
            body,
            fields,
            must_fail=identity.behavior == "late-committer",
        )
        return reveal if event["status"] == 200 else None

    async def _send_reveal(self, behavior, message, data):
        recorder, urls, key = self._recorder, self._observer.storage_urls, message["key"]
        url = urls[(int(key, 16) + self._number) % len(urls)]

        async def upload_body(body, path="/v1/reveals", **options):
            await recorder.send_request(url, path, "PUT", message, body, must_fail=True, **options)

        async def delay_last_byte():
            yield data[:-1]
            await self._wait_for_deadline("reveal_deadline_ms")
            yield data[-1:]

        length_header = {"Content-Length": str(len(data))}
        if behavior == "late-last-byte":
            await upload_body(delay_last_byte(), headers=length_header, timeout_s=60)
        elif behavior == "late-resumer":
            await upload_body(delay_last_byte(), headers=length_header, timeout_s=1)
            state = await recorder.send_request(url, f"/v1/reveals/{self._number}/{key}")
            await self._wait_for_deadline("reveal_deadline_ms")
            offset = state["response"].get("offset", 0)
            await upload_body(data[offset:], f"/v1/reveals?offset={offset}")
        elif behavior == "blob-restorer":
            path = f"/v1/blobs/{compute_digest(data)}?round_number={self._number}&worker={key}"
            await upload_body(data, path)
            await upload_body(b"", f"/v1/reveals?offset={len(data)}")
            await self._wait_for_deadline("reveal_deadline_ms")
            await asyncio.gather(upload_body(data, path), upload_body(data))
        elif behavior == "byte-swapper":
            for body in (data[:-1] + bytes([data[-1] ^ 1]), data[:-1], data + b"\0"):
                await upload_body(body)
        elif behavior != "flood" or int(key, 16) % 2:
            request = ("/v1/reveals", "PUT", message, data)
            if behavior == "equivocator":
                await asyncio.gather(*(recorder.send_request(item, *request) for item in urls))
            await recorder.retry_request(urls, *request)
            if behavior == "equivocator":
                await self._observer.wait_for_phase(self._number, "final")
                await recorder.retry_request(urls, *request)
