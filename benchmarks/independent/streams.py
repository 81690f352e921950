"""Follows a validator's feed and the headers on a coordinator's WebSocket stream."""

import asyncio
import contextlib
import itertools
import json

import aiohttp
import msgspec

from benchmarks.independent.recorder import PROTOCOL_HEADERS, RETRY_DELAY_S

WAIT_MS = 1000
SILENCE_TIMEOUT_S = 2


class StreamReader:
    """Moves to the next of `urls` after a failure, and resumes there from its cursor."""

    def __init__(self, observer, identity, urls):
        self._observer, self._identity, self._urls = observer, identity, urls
        self._round_number, self._cursor = 1, 0
        self._call_ids = itertools.count()

    async def follow_rounds(self):
        session = self._observer.recorder.session
        await self._observer.wait_for_phase(1, "commit")
        for url in itertools.cycle(self._urls):
            headers = PROTOCOL_HEADERS | {"Hearthline-Credential": json.dumps(self._sign_request())}
            with contextlib.suppress(aiohttp.ClientError, ConnectionError, TimeoutError):
                request = session.ws_connect(f"{url}/v1/stream", headers=headers, max_msg_size=0)
                async with await asyncio.wait_for(request, SILENCE_TIMEOUT_S) as socket:
                    while True:
                        await self._read_round(socket, url)
            await asyncio.sleep(RETRY_DELAY_S)

    def _sign_request(self):
        body = {"round_number": self._round_number}
        return self._identity.sign_body("feed", self._observer.pool_id, body)

    async def _read_round(self, socket, url):
        while self._observer.is_round_lost(self._round_number):
            self._round_number, self._cursor = self._round_number + 1, 0
        recorder, path = self._observer.recorder, f"/v1/rounds/{self._round_number}"
        labels = {"url": url, "round_number": self._round_number}
        feed_path = f"{path}/feeds/{self._identity.key}?cursor={self._cursor}&wait_ms={WAIT_MS}"
        feed = await self._send_call(socket, feed_path)
        if feed and feed["events"]:
            recorder.append_event(kind="feed", cursor=self._cursor, items=feed["events"], **labels)
            self._cursor += len(feed["events"])
        if feed and not feed["is_finished"]:
            return
        if header := await self._send_call(socket, f"{path}?wait_ms={WAIT_MS}"):
            recorder.append_event(kind="streamed-header", header=header, **labels)
            self._round_number, self._cursor = self._round_number + 1, 0
        else:
            await asyncio.sleep(RETRY_DELAY_S)

    async def _send_call(self, socket, path):
        """Return the JSON body of the reply, or None for a refusal."""
        call = [next(self._call_ids), path, None, self._sign_request()["signature"]]
        await socket.send_bytes(msgspec.msgpack.encode([[call], False]))
        while True:
            message = await socket.receive(SILENCE_TIMEOUT_S)
            if message.type is not aiohttp.WSMsgType.BINARY:
                raise ConnectionError(f"received {message.type.name}, expected a binary frame")
            replies, _, failure = msgspec.msgpack.decode(message.data)
            if failure:
                raise ConnectionError(failure)
            for _, body, *refusal in replies:
                return None if any(refusal) else json.loads(body)
