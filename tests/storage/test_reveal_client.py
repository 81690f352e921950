"""When the client of a reveal turns to a second node, against scripted nodes."""

import asyncio
import contextlib
import math
import socket
import time

import pytest
from msgspec.structs import replace

from hearthline import service
from hearthline.client import timing
from hearthline.client.reveal_sender import UploadState
from hearthline.client.storage import StorageClient
from hearthline.client.storage_reveals import RevealUpload
from hearthline.protocol.crypto import Signed
from hearthline.protocol.genesis import StorageNode
from hearthline.protocol.messages import Receipt, Reveal
from hearthline.protocol.parameters import Parameters

SIZE = 100_000
REVEAL = Signed(key="0" * 64, signature="0" * 128, body=Reveal(1, "0" * 64, SIZE, "0" * 64))
RECEIPT = replace(REVEAL, body=Receipt("reveal", 1, REVEAL.key, "0" * 64, 0))


@pytest.fixture(autouse=True)
def short_interval(monkeypatch):
    monkeypatch.setattr(timing, "MIN_PROBE_INTERVAL_S", 0.4)


async def upload_to_two_nodes(
    get_state,
    has_receipt,
    send_by_s=-math.inf,
    deadline_s=math.inf,
    names="ab",
    remote_names="",
):
    """Upload `REVEAL` to the nodes `names`, and return those that got a request, in order.

    A node answers once `has_receipt(name, upload_names, probe_count)`. The times are relative.
    """
    upload_names, probe_names = [], []

    async def receive_reveal(request):
        upload_names.append(name := request.match_info["name"])
        await request.read()
        while not has_receipt(name, upload_names, probe_names.count("a")):
            await asyncio.sleep(0.01)
        return service.encode_response(RECEIPT)

    async def answer_probe(request):
        probe_names.append(name := request.match_info["name"])
        state = get_state(name, probe_names.count(name))
        await asyncio.sleep(0 if state else 600)
        return service.encode_response(state)

    application = service.create_application("test")
    application.router.add_put("/{name}/v1/reveals", receive_reveal)
    application.router.add_get("/{name}/v1/reveals/{round_number}/{worker}", answer_probe)
    async with service.serve_application(application, "127.0.0.1:0") as port, asyncio.timeout(30):
        nodes = [
            StorageNode(name, f"http://127.0.0.1:{port}/{name}", site=str(name in remote_names))
            for name in names
        ]
        async with StorageClient(nodes) as client:
            times_s = (time.monotonic() + send_by_s, time.monotonic() + deadline_s)
            upload = RevealUpload(client, REVEAL, bytes(SIZE), names, *times_s)
            assert await upload.obtain_receipt() == RECEIPT
    return upload_names


@pytest.mark.parametrize(
    "get_faulty_state",
    [
        pytest.param(lambda count: None, id="silent"),
        pytest.param(lambda count: UploadState(count, True, True), id="too-slow"),
        pytest.param(lambda count: UploadState(SIZE - 1, True, True), id="stalled"),
        pytest.param(lambda count: UploadState(SIZE, True, True), id="no-receipt-by-send-by"),
        pytest.param(lambda count: UploadState(SIZE, True, False), id="cut-off"),
    ],
)
async def test_client_leaves_a_faulty_node(get_faulty_state):
    def get_state(name, count):
        return get_faulty_state(count) if name == "a" else UploadState(0, False, True)

    names = await upload_to_two_nodes(get_state, lambda name, *_: name == "b", 0.5, 600)
    assert names == ["a", "b"]


async def test_client_repeats_an_unacknowledged_reveal_at_an_extended_send_by_time():
    ends_s = []

    def get_state(name, count):
        ends_s.append(time.monotonic() + 601)
        return UploadState(SIZE, True, True, int(1000 * (ends_s[0] - time.monotonic())))

    names = await upload_to_two_nodes(get_state, lambda name, *_: name == "b", -601, -1)
    assert names == ["a", "b"]


async def test_client_leaves_a_silent_node_within_a_short_margin(monkeypatch):
    # Scaled up, so that a busy machine does not matter: two unshortened intervals take 32 s.
    monkeypatch.setattr(timing, "MIN_PROBE_INTERVAL_S", 16)
    monkeypatch.setattr(timing, "DEFAULT_PARAMETERS", Parameters(failover_ms=80_000))
    names = await upload_to_two_nodes(lambda *_: None, lambda name, *_: name == "b", 0, 20)
    assert names == ["a", "b"]


async def test_client_keeps_the_second_transfer_if_both_nodes_fail_their_probes():
    names = await upload_to_two_nodes(
        lambda name, count: UploadState(0, False, True) if name == "c" else None,
        lambda name, upload_names, count: name == "b" and "c" in upload_names,
        names="abc",
    )
    assert names == ["a", "b", "c"]


async def test_client_skips_further_silent_nodes_after_the_second():
    names = await upload_to_two_nodes(
        lambda name, count: UploadState(0, False, True) if name == "e" else None,
        lambda name, *_: name == "e",
        names="abcde",
    )
    assert names == ["a", "b", "e"]


async def test_client_leaves_the_site_of_a_silent_node():
    names = await upload_to_two_nodes(
        lambda *_: None, lambda name, *_: name == "c", names="abc", remote_names="c"
    )
    assert names == ["a", "c"]


@pytest.mark.parametrize("offset", [0, 1, SIZE], ids=["queued", "stalled", "uncopied"])
async def test_client_stays_past_send_by_at_a_node_that_credits_the_delay(offset):
    names = await upload_to_two_nodes(
        lambda name, count: UploadState(offset, True, True, has_allowance=True),
        lambda name, upload_names, count: count >= 4,
        send_by_s=0.5,
        deadline_s=600,
    )
    assert names == ["a"]


async def test_client_keeps_its_request_to_a_node_that_waits_for_a_coordinator():
    names = await upload_to_two_nodes(
        lambda name, count: UploadState(SIZE, True, name == "b"),
        lambda name, upload_names, count: name == "a" and "b" in upload_names,
    )
    assert names == ["a", "b"]


@pytest.mark.parametrize("is_connected", [True, False], ids=["overload", "log-outage"])
async def test_client_neither_repeats_nor_floods_an_upload_while_all_nodes_are_slow(is_connected):
    start_s = time.monotonic()
    names = await upload_to_two_nodes(
        lambda name, count: UploadState(SIZE, True, is_connected),
        lambda name, upload_names, count: count >= 4,
        deadline_s=600,
    )
    assert names == ["a"]
    assert time.monotonic() - start_s > 3 * timing.MIN_PROBE_INTERVAL_S  # for 4 probes


async def test_slow_upload_does_not_share_its_link_with_a_second_just_before_the_deadline(
    monkeypatch,
):
    monkeypatch.setattr(timing, "MIN_PROBE_INTERVAL_S", 1)
    names = await upload_to_two_nodes(
        lambda name, count: UploadState(count, True, True),
        lambda name, upload_names, count: count >= 2,
        deadline_s=2.9,
    )
    assert names == ["a"]


async def test_first_probe_is_postponed_if_no_other_node_could_be_reached_in_time():
    start_s, interval_s = time.monotonic(), timing.MIN_PROBE_INTERVAL_S
    await upload_to_two_nodes(
        lambda name, count: UploadState(SIZE, True, True),
        lambda name, upload_names, count: count >= 1,
        deadline_s=interval_s,
    )
    assert time.monotonic() - start_s >= 2 * interval_s


async def test_client_with_a_slow_uplink_compares_one_other_node_and_stays():
    names = await upload_to_two_nodes(
        lambda name, count: UploadState(count * (10 if name == "a" else 1), True, True),
        lambda name, upload_names, count: name == "a" and count >= 5,
        deadline_s=600,
    )
    assert names == ["a", "b"]


async def test_transfer_that_loses_a_comparison_sends_no_further_bytes():
    """The node `b` reads nothing until then. After a mere close, it would get the whole body."""
    has_started, is_decided, is_complete = asyncio.Event(), asyncio.Event(), asyncio.Future()
    probe_names, size = [], 2**18

    async def probe_node(name):
        probe_names.append(name)
        if name == "b":
            await has_started.wait()
        elif "b" in probe_names and probe_names[-2:] == ["a", "a"]:
            is_decided.set()
        return UploadState(len(probe_names) * 10 if name == "a" else 0, True, True)

    async def receive_reveal(reader, writer):
        with contextlib.closing(writer):
            if not (await reader.readuntil(b"\r\n\r\n")).startswith(b"PUT /b"):
                await reader.read()
                return
            writer.write(b"HTTP/1.1 100 Continue\r\n\r\n")
            has_started.set()
            await is_decided.wait()
            try:
                is_complete.set_result(bool(await reader.readexactly(size)))
            except (ConnectionError, asyncio.IncompleteReadError):
                is_complete.set_result(False)

    listener = socket.create_server(("127.0.0.1", 0))
    listener.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4096)
    url = f"http://127.0.0.1:{listener.getsockname()[1]}"
    async with (
        await asyncio.start_server(receive_reveal, sock=listener, limit=4096),
        StorageClient([StorageNode(name, f"{url}/{name}") for name in "ab"]) as client,
    ):
        upload = RevealUpload(client, REVEAL, bytes(size), "ab", deadline_s=time.monotonic() + 600)
        upload._probe_node = probe_node
        task = asyncio.create_task(upload.obtain_receipt())
        assert not await asyncio.wait_for(is_complete, 60)
        task.cancel()
