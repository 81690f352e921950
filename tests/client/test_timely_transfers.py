"""After the deadline, a client must not replace a timely upload to a busy node."""

import asyncio
import math
import time
from collections import Counter
from types import SimpleNamespace

import aiohttp
import pytest

from hearthline.client import reveal_sender, storage_reveals, timing
from hearthline.client.reveal_sender import UploadState
from hearthline.client.storage_reveals import RevealUpload
from hearthline.client.storage_transport import split_buffer
from hearthline.protocol.crypto import Signed
from hearthline.protocol.errors import ErrorCode, RefusedError
from hearthline.protocol.messages import Reveal

DATA = b"update"


@pytest.mark.parametrize("names", [["busy"], ["busy", "idle"]])
async def test_timely_transfer_is_neither_cancelled_nor_restarted(monkeypatch, names):
    monkeypatch.setattr(timing, "MIN_PROBE_INTERVAL_S", 0.01)
    monkeypatch.setattr(storage_reveals, "ABANDON_TIMEOUT_S", 600, raising=False)
    counts, is_read = Counter(), asyncio.Event()

    async def send_request(name, method, path, result_type, **options):
        counts[name, method] += 1
        if counts.total() == 1:  # the deadline passes during the first transfer
            upload._deadline_s = time.monotonic()
        if method == "GET":
            if counts.total() > 10:
                is_read.set()
            return UploadState(len(DATA) if name == "idle" else 0, True, True)
        assert await options["data"].as_bytes() == DATA
        await is_read.wait()
        if name == "busy" and counts[name, method] == 1:
            return "receipt"
        await asyncio.sleep(1)
        raise RefusedError(ErrorCode.REVEAL_LATE, "the deadline passed")

    message = Signed(Reveal(1, "0" * 64, len(DATA), "0" * 64), "0" * 64, "0" * 128)
    transport = SimpleNamespace(send_request=send_request, split_upload=split_buffer)
    upload = RevealUpload(transport, message, DATA, names)
    assert await upload.obtain_receipt() == "receipt"


@pytest.mark.parametrize("is_connection_dead", [False, True])
async def test_timely_transfer_stays_open_beside_later_ones(monkeypatch, is_connection_dead):
    """The seal waits longer for a silent node than `ABANDON_TIMEOUT_S`."""
    monkeypatch.setattr(timing, "MIN_PROBE_INTERVAL_S", 0.01)
    monkeypatch.setattr(storage_reveals, "ABANDON_TIMEOUT_S", 0)
    counts, is_resumed = Counter(), asyncio.Event()

    async def send_request(name, method, path, result_type, **options):
        counts[method] += 1
        if method == "GET":
            return UploadState(0, True, True)
        if counts[method] == 1:
            upload._deadline_s = time.monotonic()
            await (asyncio.Future() if is_connection_dead else is_resumed.wait())
            return "first"
        if counts[method] < 6:
            if counts[method] == 5:
                is_resumed.set()
            await asyncio.Future()
        return "later"

    message = Signed(Reveal(1, "0" * 64, len(DATA), "0" * 64), "0" * 64, "0" * 128)
    upload = RevealUpload(SimpleNamespace(send_request=send_request), message, DATA, ["paused"])
    assert await upload.obtain_receipt() == ("later" if is_connection_dead else "first")


@pytest.mark.parametrize(
    ("offset", "remaining_s", "is_kept"), [(4, 200, True), (4, 900, False), (6, 100, False)]
)
async def test_upload_stays_on_a_node_without_the_log_if_a_new_one_would_be_late(
    offset, remaining_s, is_kept
):
    async def send_request(name, *arguments):
        return UploadState(offset, is_active=True, is_connected=name != "cut")

    message = Signed(Reveal(1, "0" * 64, len(DATA), "0" * 64), "0" * 64, "0" * 128)
    transport, now_s = SimpleNamespace(send_request=send_request), time.monotonic()
    upload = RevealUpload(transport, message, DATA, ["other", "cut"], now_s, now_s + remaining_s)
    end_s = await upload._estimate_end_s(reveal_sender.Transfer("cut", now_s - 200))
    assert end_s == (now_s + remaining_s if is_kept else math.inf)


async def test_upload_on_a_slow_node_without_the_log_is_compared_with_another(monkeypatch):
    async def send_request(name, method, *arguments, **options):
        if method == "GET":
            return UploadState(4, is_active=True, is_connected=name != "cut")
        counts[name] += 1
        for transfer in upload._transfers.values():
            transfer.start_s -= 200 * (name == "cut")
        return await asyncio.Future() if name == "cut" else "receipt"

    async def probe_repeatedly(transfer):
        transfer.probed_size = 0  # so that each probe shows progress
        return await estimate_end_s(transfer)

    monkeypatch.setattr(timing, "MIN_PROBE_INTERVAL_S", 0.01)
    message, counts = (
        Signed(Reveal(1, "0" * 64, len(DATA), "0" * 64), "0" * 64, "0" * 128),
        Counter(),
    )
    transport, now_s = SimpleNamespace(send_request=send_request), time.monotonic()
    upload = RevealUpload(transport, message, DATA, ["cut", "other"], now_s + 195, now_s + 200)
    estimate_end_s, upload._estimate_end_s = upload._estimate_end_s, probe_repeatedly
    assert await asyncio.wait_for(upload.obtain_receipt(), 30) == "receipt"
    assert counts == {"cut": 1, "other": 1}


async def test_upload_that_a_comparison_has_slowed_ranks_before_a_later_one():
    async def send_request(name, *arguments):
        return UploadState(3 if name == "cut" else 1, is_active=True, is_connected=name != "cut")

    message = Signed(Reveal(1, "0" * 64, len(DATA), "0" * 64), "0" * 64, "0" * 128)
    transport, now_s = SimpleNamespace(send_request=send_request), time.monotonic()
    upload = RevealUpload(transport, message, DATA, ["other", "cut"], now_s, now_s + 350)
    # Alone, each byte takes 100 s. Both transfers have shared the uplink for the last 200 s.
    first_end_s = await upload._estimate_end_s(reveal_sender.Transfer("cut", now_s - 400))
    second_end_s = await upload._estimate_end_s(reveal_sender.Transfer("other", now_s - 200))
    assert first_end_s < second_end_s


@pytest.mark.parametrize(("has_allowance", "expected"), [(False, "other"), (True, "busy")])
async def test_uncopied_reveal_leaves_a_node_that_lags_alone_and_names_it(
    monkeypatch, has_allowance, expected
):
    monkeypatch.setattr(timing, "MIN_PROBE_INTERVAL_S", 0.01)
    paths, probes = {}, asyncio.Semaphore(0)

    async def send_request(name, method, path, *arguments, **options):
        if method == "GET":
            probes.release()
            return UploadState(len(DATA), True, True, has_allowance=has_allowance, start_proof="x")
        paths[name] = path
        if name == "busy":
            upload._send_by_s = time.monotonic()
            for _ in range(50):
                await probes.acquire()
        return name

    message = Signed(Reveal(1, "0" * 64, len(DATA), "0" * 64), "0" * 64, "0" * 128)
    transport = SimpleNamespace(send_request=send_request, split_upload=split_buffer)
    upload = RevealUpload(transport, message, DATA, ["busy", "other"])
    assert await upload.obtain_receipt() == expected
    assert paths[expected].endswith("previous_node=busy&start_proof=x") == (expected == "other")


async def test_start_proof_outlasts_any_number_of_refused_connections(monkeypatch):
    monkeypatch.setattr(storage_reveals, "compute_backoff_s", lambda count: 0)
    paths = []

    async def send_request(name, method, path, result_type, **options):
        if method == "PUT":
            paths.append(path)
        if len(paths) == 1 and method == "PUT":
            (transfer,) = upload._transfers.values()
            transfer.record_proof(UploadState(0, True, True, start_proof="x"))
        if len(paths) < 100:
            raise aiohttp.ClientConnectionError
        return "receipt"

    message = Signed(Reveal(1, "0" * 64, len(DATA), "0" * 64), "0" * 64, "0" * 128)
    transport = SimpleNamespace(send_request=send_request, split_upload=split_buffer)
    upload = RevealUpload(transport, message, DATA, ["only"])
    assert await upload.obtain_receipt() == "receipt"
    assert paths[-1].endswith("start_proof=x") and len(upload._history) == 2
