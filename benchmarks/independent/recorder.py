"""An HTTP client that appends every request and its response to `history.jsonl`."""

import asyncio
import itertools
import json
import random
import ssl
import time

import aiohttp

from benchmarks.independent.wire import compute_digest

NO_RESPONSE = 0
RETRYABLE_STATUSES = (NO_RESPONSE, 408, 429, 503, 507)
RETRY_DELAY_S = 0.2
HEDGE_DELAY_S = 0.7
MAX_TIMEOUT_S = 40
PROTOCOL_HEADERS = {"Hearthline-Protocol": "6"}


def create_session():
    """Return a session without a connection limit, which trusts the current SSL_CERT_FILE."""
    connector = aiohttp.TCPConnector(limit=0, ssl=ssl.create_default_context())
    return aiohttp.ClientSession(connector=connector)


class RoundLostError(LookupError):
    """A restore has lost the round of a request."""


class Recorder:
    """Saves each downloaded blob under the digest of the bytes that arrived."""

    def __init__(self, session, output_directory):
        self.blob_directory = output_directory / "blobs"
        self.blob_directory.mkdir(parents=True)
        self.session = session
        self._path = output_directory / "history.jsonl"

    def append_event(self, **event):
        with self._path.open("a") as file:
            file.write(json.dumps(event) + "\n")
        return event

    async def send_request(
        self, url, path, method="GET", message=None, data=None, headers=None, timeout_s=5, **labels
    ):
        """Return the recorded event, which includes `labels`."""
        event = {"url": url, "method": method, "path": path, "message": message}
        event |= labels | {"start_s": time.monotonic()}
        headers, options = PROTOCOL_HEADERS | (headers or {}), {"json": message}
        if data is not None:
            headers["Hearthline-Message"], options = json.dumps(message), {"data": data}
        options |= {"headers": headers, "timeout": aiohttp.ClientTimeout(total=timeout_s)}
        try:
            async with self.session.request(method, url + path, **options) as response:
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
                event["response"] = {"code": repr(body[:200])}
        return self.append_event(kind="request", **event)

    async def retry_request(self, urls, *arguments, retry_statuses=(), timeout_s=5, **options):
        """Ask `urls` in rotation, the next one after HEDGE_DELAY_S, until a response is final."""
        tasks = set()
        for url in itertools.cycle(random.sample(urls, len(urls))):
            request = self.send_request(url, *arguments, timeout_s=timeout_s, **options)
            tasks.add(asyncio.create_task(request))
            timeout_s = min(2 * timeout_s, MAX_TIMEOUT_S)  # or new handshakes overload this client
            delay_s = HEDGE_DELAY_S if len(tasks) < len(urls) else None
            done, tasks = await asyncio.wait(
                tasks, timeout=delay_s, return_when=asyncio.FIRST_COMPLETED
            )
            for event in (task.result() for task in done):
                if event["status"] not in (*RETRYABLE_STATUSES, *retry_statuses):
                    return event
            await asyncio.sleep(RETRY_DELAY_S * bool(done))

    async def fetch_json(self, urls, path):
        event = await self.retry_request(urls, path)
        if event["status"] != 200:
            is_lost = event["response"].get("code") == "round_lost"
            raise (RoundLostError if is_lost else LookupError)(
                f"GET {path} returned {event['response']}, expected status 200"
            )
        return event["response"]

    async def fetch_blob(self, urls, digest):
        while not (self.blob_directory / digest).exists():
            await self.retry_request(
                urls, f"/v1/blobs/{digest}", retry_statuses=[404], timeout_s=30
            )
        return (self.blob_directory / digest).read_bytes()
