"""One round's reservations, commits and reveals, timely or not."""

import asyncio
import base64
import random
import secrets
import time

from benchmarks.independent.wire import PHASES, compute_digest, hash_tagged, solve_ticket

CLOCK_INTERVAL_S = 0.5


class Submitter:
    """Labels a request `must_fail` if it knows that a promise forbids its acknowledgement."""

    def __init__(self, observer, opening):
        self._observer, self._recorder, self._opening = observer, observer.recorder, opening
        self.round_number = opening["round_number"]

    async def reserve_slot(self, identity):
        """Return the key's shard seed, or None if it has no slot."""
        nonce = solve_ticket(self._opening, identity.key)
        body = {"round_number": self.round_number, "ticket_nonce": nonce}
        while True:
            event = await self._observer.post_body(identity, "reservation", "reservations", body)
            if event["status"] != 200:
                return None
            if shard_seed := event["response"]["body"]["shard_seed"]:
                return shard_seed
            await self._wait_for_deadline("draw_deadline_ms")

    def record_update(self, identity, update):
        """Record who submits `update`, and return its file."""
        self._recorder.append_event(
            kind="update",
            round_number=self.round_number,
            key=identity.key,
            behavior=identity.behavior,
            is_trained=update.replayed_values is not None,
        )
        return update.encode_file()

    async def wait_for_upload_start(self, identity):
        """Wait until at most 4 s before the send-by time; most keys start in the last second."""
        return await self._wait_for_time(identity, "send_by_ms", -50 - 4000 * random.random() ** 3)

    def record_upload(self, code, labels):
        """Record the end of an upload. `code` is None after a receipt."""
        end_ms = self._observer.get_time_bounds()["max_time_ms"]
        self._recorder.append_event(kind="upload", code=code, end_ms=end_ms, **labels)

    async def submit_update(self, identity, update):
        data, behavior = self.record_update(identity, update), identity.behavior
        if behavior == "late-committer":
            await self._miss_deadline(identity, "commit_deadline_ms")
        attempts = range(3 if behavior == "equivocator" else 1)
        reveals = await asyncio.gather(
            *(self._send_commit(identity, update, data) for _ in attempts)
        )
        await self._observer.wait_for_phase(self.round_number, "reveal")
        if behavior == "tolerance-user":  # the sketch's seed is public before the reveal
            challenge = await self._observer.fetch_json(f"/v1/rounds/{self.round_number}/challenge")
            tolerance = self._opening["parameters"]["audit_tolerance"]
            if not update.is_within_tolerance(challenge["seed"], 0.7 * tolerance):
                return
        for reveal in filter(None, reveals):
            message = identity.sign_body("reveal", self._observer.pool_id, reveal)
            await self._send_reveal(identity, message, data)
            if behavior != "flood":
                await self._observer.wait_for_result(self.round_number, identity.key)

    async def _wait_for_time(self, identity, deadline_name, offset_ms):
        """Wait until the pool time may have reached the target, and return an upload's labels."""
        while True:
            status, bounds = self._observer.status, self._observer.get_time_bounds()
            delay_s = (status[deadline_name] + offset_ms - bounds["max_time_ms"]) / 1000
            if delay_s <= 0 or status["round_number"] > self.round_number:
                labels = {"key": identity.key, "behavior": identity.behavior}
                return {"round_number": self.round_number} | bounds | labels
            await asyncio.sleep(min(delay_s, CLOCK_INTERVAL_S))

    async def _fetch_declarations(self, digest):
        """Record whether any node serves the blob `digest` before the round is final."""
        start_s = time.monotonic()
        tasks = [
            asyncio.create_task(self._observer.fetch_blob({"digest": digest})),
            asyncio.create_task(self._observer.wait_for_phase(self.round_number, "final")),
        ]
        done, pending = await asyncio.wait(tasks, return_when=asyncio.FIRST_COMPLETED)
        for task in pending:
            task.cancel()
        self._recorder.append_event(
            kind="declarations",
            round_number=self.round_number,
            digest=digest,
            start_s=start_s,
            is_readable=tasks[0] in done,
        )

    async def _wait_for_deadline(self, name):
        await self._observer.wait_for_status(
            lambda status: (
                (status["round_number"], PHASES.index(status["phase"]))
                > (self.round_number, PHASES.index("reveal"))
                or status["now_ms"] > status[name]
            )
        )

    async def _miss_deadline(self, identity, name):
        await self._wait_for_deadline(name)
        self._recorder.append_event(
            kind="missed-deadline",
            round_number=self.round_number,
            key=identity.key,
            name=name,
            time_s=time.monotonic(),
            now_ms=self._observer.status["now_ms"],
        )

    async def _send_commit(self, identity, update, data):
        """Return the `Reveal` if its commitment was acknowledged."""
        reveal = {
            "round_number": self.round_number,
            "digest": compute_digest(data),
            "size": len(data),
        }
        reveal["salt"] = secrets.token_hex(32)
        declarations = data[-4 * len(update.row_gains) :]
        reveal["declarations_digest"] = compute_digest(declarations)
        if identity.behavior == "declaration-swapper":  # commits to gains that its file lacks
            declarations = secrets.token_bytes(len(declarations))
            if identity.index == 0:
                reveal["declarations_digest"] = compute_digest(declarations)
        # The third such key sends other declarations than its commit names.
        has_wrong_digest = (identity.behavior, identity.index) == ("declaration-swapper", 2)
        digest = reveal["declarations_digest"] if has_wrong_digest else compute_digest(declarations)
        scope = self._observer.pool_id, self._opening["model"]["digest"], identity.key
        body = {
            "round_number": self.round_number,
            "commitment": hash_tagged("commitment", *scope, reveal),
            "sequence_count": len(update.row_gains),
            "declarations_digest": digest,
        }
        fields = {"declarations": base64.b64encode(declarations).decode()}
        event = await self._observer.post_body(
            identity,
            "commit/2",
            "commits",
            body,
            fields,
            must_fail=has_wrong_digest or identity.behavior == "late-committer",
        )
        return reveal if event["status"] == 200 else None

    async def _send_reveal(self, identity, message, data):
        behavior, request = identity.behavior, ("/v1/reveals", "PUT", message)
        recorder, urls, key = self._recorder, self._observer.storage_urls, message["key"]
        url = urls[(int(key, 16) + self.round_number) % len(urls)]

        async def upload_body(body, path="/v1/reveals", **options):
            await recorder.send_request(url, path, "PUT", message, body, must_fail=True, **options)

        async def delay_last_byte():
            yield data[:-1]
            await self._miss_deadline(identity, "reveal_deadline_ms")
            yield data[-1:]

        async def time_last_byte():
            yield data[:-1]
            offset_ms = random.uniform(-500, 250)
            labels.update(await self._wait_for_time(identity, "reveal_deadline_ms", offset_ms))
            yield data[-1:]

        labels = {}
        length_header = {"Content-Length": str(len(data))}
        if behavior in ("late-last-byte", "straggler"):  # nodes refuse a body that stalls for long
            await self._wait_for_time(identity, "reveal_deadline_ms", -3000)
        if behavior == "late-last-byte":
            await upload_body(delay_last_byte(), headers=length_header, timeout_s=60)
        elif behavior == "late-resumer":
            await upload_body(delay_last_byte(), headers=length_header, timeout_s=1)
            state = await recorder.send_request(url, f"/v1/reveals/{self.round_number}/{key}")
            await self._miss_deadline(identity, "reveal_deadline_ms")
            offset = state["response"].get("offset", 0)
            await upload_body(data[offset:], f"/v1/reveals?offset={offset}")
        elif behavior == "blob-restorer":
            path = f"/v1/blobs/{compute_digest(data)}?round_number={self.round_number}&worker={key}"
            await upload_body(data, path)
            await upload_body(b"", f"/v1/reveals?offset={len(data)}")
            await self._miss_deadline(identity, "reveal_deadline_ms")
            await asyncio.gather(upload_body(data, path), upload_body(data))
        elif behavior == "byte-swapper":
            for body in (data[:-1] + bytes([data[-1] ^ 1]), data[:-1], data + b"\0"):
                await upload_body(body)
        elif behavior == "declaration-swapper":
            await upload_body(data)
        elif behavior == "straggler":
            event = await recorder.send_request(url, *request, time_last_byte(), length_header, 90)
            if labels:
                self.record_upload(event["response"].get("code"), labels | {"url": url})
        elif behavior == "http-worker":
            labels = await self.wait_for_upload_start(identity)
            event, _ = await asyncio.gather(
                recorder.retry_request(urls, *request, data, timeout_s=30),
                self._fetch_declarations(message["body"]["declarations_digest"]),
            )
            self.record_upload(event["response"].get("code"), labels)
        elif behavior != "flood" or int(key, 16) % 2:
            request = (*request, data)
            if behavior == "equivocator":
                await asyncio.gather(*(recorder.send_request(item, *request) for item in urls))
            await recorder.retry_request(urls, *request)
            if behavior == "equivocator":
                await self._observer.wait_for_phase(self.round_number, "final")
                await recorder.retry_request(urls, *request)
