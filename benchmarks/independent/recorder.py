"""An HTTP client that appends every request and its response to `history.jsonl`."""

import asyncio
import itertools
import json
import random
import time

import aiohttp
from wire import compute_digest

NO_RESPONSE = 0
RETRYABLE_STATUSES = (NO_RESPONSE, 408, 429, 503, 507)
REQUEST_TIMEOUT = aiohttp.ClientTimeout(total=4)
RETRY_DELAY_S = 0.3


class Recorder:
    """Saves each downloaded blob under the digest of the bytes that arrived."""

    def __init__(self, session, output_directory):
        self.blob_directory = output_directory / "blobs"
        self.blob_directory.mkdir(parents=True)
        self._session = session
        self._file = (output_directory / "history.jsonl").open("x", buffering=1)

    async def send_request(self, url, path, method="GET", message=None, data=None, behavior=None):
        event = {"url": url, "method": method, "path": path, "message": message}
        event |= {"behavior": behavior, "start_s": time.monotonic()}
        options = {"json": message}
        if data is not None:
            options = {"data": data, "headers": {"Hearthline-Message": json.dumps(message)}}
            event["data_digest"] = compute_digest(data)
        try:
            request = self._session.request(method, url + path, timeout=REQUEST_TIMEOUT, **options)
            async with request as response:
                status, body = response.status, await response.read()
        except (aiohttp.ClientError, TimeoutError) as error:
            status, body = NO_RESPONSE, json.dumps({"code": type(error).__name__})
        event |= {"end_s": time.monotonic(), "status": status}
        if status == 200 and path.startswith("/v1/blobs/"):
            event["response"] = compute_digest(body)
            (self.blob_directory / event["response"]).write_bytes(body)
        else:
            event["response"] = json.loads(body or "{}")
        self._file.write(json.dumps(event) + "\n")
        return event

    async def retry_request(self, urls, path, *arguments, retry_statuses=(), **options):
        """Send the request to `urls` in rotation until a response is final."""
        for url in itertools.cycle(random.sample(urls, len(urls))):
            event = await self.send_request(url, path, *arguments, **options)
            if event["status"] not in (*RETRYABLE_STATUSES, *retry_statuses):
                return event
            await asyncio.sleep(RETRY_DELAY_S)

    async def fetch_json(self, urls, path):
        return (await self.retry_request(urls, path))["response"]

    async def fetch_blob(self, urls, digest):
        event = await self.retry_request(urls, f"/v1/blobs/{digest}", retry_statuses=[404])
        return (self.blob_directory / event["response"]).read_bytes()
