"""The client's probes and hedges of a reveal, against scripted nodes."""

import asyncio
import math

from msgspec.structs import replace

from hearthline import service
from hearthline.client import storage_reveals
from hearthline.client.hedging import HedgePolicy
from hearthline.client.storage import StorageClient
from hearthline.client.storage_reveals import UploadState
from hearthline.protocol.crypto import Signed
from hearthline.protocol.genesis import StorageNode
from hearthline.protocol.messages import Receipt, Reveal
from tests.support.storage_cluster import wait_until

REVEAL = Signed(key="0" * 64, signature="0" * 128, body=Reveal(1, "0" * 64, 1, "0" * 64))
RECEIPT = replace(REVEAL, body=Receipt("reveal", 1, REVEAL.key, "0" * 64, 0))


async def upload_to_two_nodes(receive_reveal, get_state):
    """Upload `REVEAL` to the nodes "a" and "b", which these handlers serve."""
    application = service.create_application("test")
    application.router.add_put("/{name}/v1/reveals", receive_reveal)
    application.router.add_get("/{name}/v1/reveals/{round_number}/{worker}", get_state)
    async with service.serve_application(application, "127.0.0.1:0") as port, asyncio.timeout(30):
        nodes = [StorageNode(name, f"http://127.0.0.1:{port}/{name}") for name in "ab"]
        async with StorageClient(nodes) as client:
            assert await client.upload_reveal(REVEAL, b"x") == RECEIPT


async def test_client_keeps_its_request_to_a_node_that_waits_for_a_coordinator(monkeypatch):
    policy = HedgePolicy(stall_timeout_s=0.1, abandon_timeout_s=1.5, retry_timeout_s=math.inf)
    monkeypatch.setattr(storage_reveals, "_POLICY", policy)
    monkeypatch.setattr(storage_reveals, "_PROBE_INTERVAL_S", 0.1)
    upload_names = []

    async def receive_reveal(request):
        upload_names.append(request.match_info["name"])
        delay_s = 2 if len(upload_names) == 1 else 600
        await wait_until(lambda: len(upload_names) > 1)
        await asyncio.sleep(delay_s)
        return service.encode_response(RECEIPT)

    async def get_state(request):
        is_connected = request.match_info["name"] != upload_names[0]
        return service.encode_response(UploadState(0, True, is_connected))

    await upload_to_two_nodes(receive_reveal, get_state)
    assert sorted(upload_names) == ["a", "b"]


async def test_client_neither_repeats_nor_floods_an_upload_while_all_nodes_are_slow(monkeypatch):
    monkeypatch.setattr(storage_reveals, "_MAX_PROBE_INTERVAL_S", 0)
    monkeypatch.setattr(storage_reveals, "_PROBE_INTERVAL_S", 0.05)
    upload_names, probe_names = [], []

    async def receive_reveal(request):
        upload_names.append(request.match_info["name"])
        await asyncio.sleep(4)
        return service.encode_response(RECEIPT)

    async def get_state(request):
        probe_names.append(request.match_info["name"])
        await asyncio.sleep(0.7)
        return service.encode_response(UploadState(0, True, True))

    await upload_to_two_nodes(receive_reveal, get_state)
    assert len(upload_names) == 1
    assert probe_names.count(upload_names[0]) <= 5
