"""An HTTP client that appends every request and its response to `history.jsonl`."""

import asyncio
import contextlib
import itertools
import json
import random
import time

import aiohttp
from wire import compute_digest

NO_RESPONSE = 0
RETRYABLE_STATUSES = (NO_RESPONSE, 408, 429, 503, 507)
REQUEST_TIMEOUT = aiohttp.ClientTimeout(total=4)
TRUNCATED_UPLOAD_TIMEOUT = aiohttp.ClientTimeout(total=1)
RETRY_DELAY_S = 0.3


class Recorder:
    """Saves each downloaded blob under the digest of the bytes that arrived."""

    def __init__(self, session, output_directory):
        self.blob_directory = output_directory / "blobs"
        self.blob_directory.mkdir(parents=True)
        self._session = session
        self._file = (output_directory / "history.jsonl").open("x", buffering=1)

    async def send_request(
        self, url, path, method="GET", message=None, data=None, query=None, **labels
    ):
        """Return the recorded event, which includes `labels`."""
        event = {"url": url, "method": method, "path": path, "query": query, "message": message}
        event |= labels | {"start_s": time.monotonic()}
        options = {"json": message}
        if data is not None:
            options = {"data": data, "headers": {"Hearthline-Message": json.dumps(message)}}
        options |= {"params": query, "timeout": REQUEST_TIMEOUT}
        try:
            async with self._session.request(method, url + path, **options) as response:
                status, body = response.status, await response.read()
        except (aiohttp.ClientError, TimeoutError) as error:
            status, body = NO_RESPONSE, json.dumps({"code": type(error).__name__})
        event |= {"end_s": time.monotonic(), "status": status}
        if (status, method) == (200, "GET") and path.startswith(("/v1/blobs/", "/v1/means/")):
            event["response"] = compute_digest(body)
            (self.blob_directory / event["response"]).write_bytes(body)
        else:
            try:
                event["response"] = json.loads(body or "{}")
            except ValueError:
                event["response"] = {"invalid_json": repr(body[:200])}
        self._file.write(json.dumps(event) + "\n")
        return event

    async def send_truncated_upload(self, url, message, data, sent_size):
        """Send `sent_size` bytes of a reveal, then drop the connection."""

        async def generate_body():
            yield data[:sent_size]
            await asyncio.Future()

        headers = {"Hearthline-Message": json.dumps(message), "Content-Length": str(len(data))}
        options = {"data": generate_body(), "headers": headers, "timeout": TRUNCATED_UPLOAD_TIMEOUT}
        with contextlib.suppress(aiohttp.ClientError, TimeoutError):
            (await self._session.put(f"{url}/v1/reveals", **options)).close()

    async def retry_request(self, urls, path, *arguments, retry_statuses=(), **options):
        """Send the request to `urls` in rotation until a response is final."""
        for url in itertools.cycle(random.sample(urls, len(urls))):
            event = await self.send_request(url, path, *arguments, **options)
            if event["status"] not in (*RETRYABLE_STATUSES, *retry_statuses):
                return event
            await asyncio.sleep(RETRY_DELAY_S)

    async def fetch_json(self, urls, path, **options):
        return (await self.retry_request(urls, path, **options))["response"]

    async def fetch_blob(self, urls, digest):
        """Return the blob's bytes, and report each corrupt copy to its node."""
        path = f"/v1/blobs/{digest}"
        while True:
            event = await self.retry_request(urls, path, retry_statuses=[404])
            if event["response"] == digest:
                return (self.blob_directory / digest).read_bytes()
            await self.send_request(event["url"], f"{path}/scrub", "POST")
            await asyncio.sleep(RETRY_DELAY_S)
