import asyncio
import os
import shutil
import ssl
import zlib
from contextlib import AsyncExitStack

import aiohttp
import msgspec
import psutil
import pytest

from hearthline.coordinator.replication import etcd_log, etcd_process, supervisor
from hearthline.coordinator.replication.certificates import write_credentials
from hearthline.coordinator.replication.etcd_client import request_json
from hearthline.coordinator.replication.factory import open_configured_log
from hearthline.coordinator.replication.log import (
    LOG_START,
    MAX_RECORD_SIZE,
    LogDivergedError,
    LogPosition,
    LogTrimmedError,
    LogUnavailableError,
)
from hearthline.pool.config import EtcdConfig, build_local_config
from hearthline.protocol.errors import HearthlineError
from tests.support.log_cluster import SECRET


class RetryingLog:
    """Retries each call while the log is unavailable, as a coordinator does."""

    def __init__(self, log):
        self.log = log

    def __getattr__(self, name):
        async def retry_call(*arguments):
            async with asyncio.timeout(120):
                while True:
                    try:
                        return await getattr(self.log, name)(*arguments)
                    except LogUnavailableError:
                        await asyncio.sleep(0.05)

        return retry_call


@pytest.fixture(params=[1, 3], ids=["sqlite", "etcd"])
def config(request):
    return build_local_config(request.param)


@pytest.fixture
async def logs(config, tmp_path):
    async with AsyncExitStack() as stack:
        logs = []
        for coordinator in config.coordinators:
            name = coordinator.name
            context = open_configured_log(config, SECRET, name, tmp_path / name)
            logs.append(RetryingLog(await stack.enter_async_context(context)))
        assert await logs[0].read_head() == LOG_START
        yield logs
    shutil.rmtree(tmp_path)


async def append_records(log, count, size=10):
    records = []
    for _ in range(count):
        records.append(await log.append_record(await log.read_head(), os.urandom(size)))
    return records


async def test_one_of_several_concurrent_appends_wins_and_its_retry_succeeds(logs):
    appends = [
        logs[index % len(logs)].append_record(LOG_START, b"%d" % index) for index in range(9)
    ]
    (winner,) = filter(None, await asyncio.gather(*appends))
    assert [await log.read_head() for log in logs] == [winner.position] * len(logs)
    await append_records(logs[0], 1)
    assert await logs[-1].append_record(LOG_START, winner.data) == winner


async def test_append_requires_the_digest_of_the_head(logs):
    await append_records(logs[0], 1)
    assert await logs[0].append_record(LogPosition(1, "f" * 64), b"fork") is None


@pytest.mark.parametrize(("count", "size"), [(70, 0), (4, MAX_RECORD_SIZE)])
async def test_pages_return_every_record_in_order(logs, count, size):
    expected = await append_records(logs[0], count, size)
    records = []
    while len(records) < count:
        records += await logs[-1].read_records(records[-1].position if records else LOG_START, 60)
    assert records == expected


async def test_waiting_reader_receives_the_next_record(logs):
    assert await logs[-1].read_records(LOG_START, 0.05) == []
    reader = asyncio.create_task(logs[-1].read_records(LOG_START, 3600))
    expected = await append_records(logs[0], 1)
    assert await reader == expected


async def test_trim_keeps_the_head_and_refuses_earlier_reads(logs):
    first, second, third = await append_records(logs[0], 3)
    await logs[0].trim_records(2)
    assert await logs[0].read_records(second.position) == [third]
    with pytest.raises(LogTrimmedError):
        await logs[0].read_records(first.position)
    await logs[0].trim_records(3)
    assert await logs[0].read_head() == third.position
    assert await logs[0].append_record(LOG_START, b"stale writer") is None
    with pytest.raises(LogTrimmedError):
        await logs[0].read_records(second.position)


async def test_reader_detects_a_fork_and_a_rollback(logs):
    await append_records(logs[0], 2)
    for index in (1, 2, 3):
        with pytest.raises(LogDivergedError):
            await logs[0].read_records(LogPosition(index, "f" * 64))


@pytest.mark.parametrize("config", [3], indirect=True)
async def test_ports_require_a_certificate_of_the_same_pool(config, logs, tmp_path):
    directory = tmp_path / "client"
    directory.mkdir()
    own = config.coordinators[0]
    authority_file = tmp_path / own.name / "ca.pem"
    same_pool, other_pool = (
        write_credentials(secret, {"127.0.0.1"}, directory).create_context(ssl.Purpose.SERVER_AUTH)
        for secret in (SECRET, b"another secret")
    )
    no_certificate = ssl.create_default_context(cafile=authority_file)
    other_pool.check_hostname = False
    other_pool.verify_mode = ssl.CERT_NONE
    urls = (
        f"{own.etcd_client_url}/version",
        f"{own.etcd_peer_url}/members",
        f"{own.supervisor_url}/v1/state",
    )
    async with aiohttp.ClientSession() as session:
        for url in urls:
            async with session.get(url, ssl=same_pool) as response:
                assert response.status == 200
            for context in (other_pool, no_certificate):
                with pytest.raises(aiohttp.ClientConnectionError):
                    await session.get(url, ssl=context)
    assert (tmp_path / own.name).stat().st_mode & 0o077 == 0


@pytest.mark.parametrize("config", [3], indirect=True)
async def test_last_append_survives_a_crash_before_its_commit_index_is_saved(logs):
    for _ in range(3):
        (record,) = await append_records(logs[0], 1)
        members = [child for child in psutil.Process().children() if child.name() == "etcd"]
        assert members
        for member in members:
            member.kill()
        assert [await log.read_head() for log in logs] == [record.position] * 3


@pytest.fixture
def small_quota(monkeypatch):
    for module in (etcd_process, supervisor):
        monkeypatch.setattr(module, "QUOTA_SIZE", 8 * 2**20)


@pytest.mark.parametrize("config", [3], indirect=True)
async def test_appends_resume_after_an_exhausted_quota_is_trimmed(small_quota, logs):
    error_text = ""
    while "space exceeded" not in error_text:
        try:
            await logs[0].log.append_record(await logs[0].read_head(), os.urandom(2**19))
        except LogUnavailableError as error:
            error_text = str(error)
    head = await logs[0].read_head()
    client = logs[0].log._client
    removed_member_alarm = {"action": "ACTIVATE", "memberID": 1, "alarm": "NOSPACE"}
    await request_json(
        client.session, f"{client.url}/v3/maintenance/alarm", removed_member_alarm, object, 120
    )
    await logs[0].trim_records(head.index)
    assert await logs[0].append_record(head, b"data") is not None


async def test_sqlite_log_is_durable_and_exclusive(tmp_path):
    arguments = (build_local_config(), SECRET, "coordinator-0", tmp_path)
    async with open_configured_log(*arguments) as log:
        expected = await append_records(log, 2)
    async with open_configured_log(*arguments) as log:
        assert await log.read_records(LOG_START) == expected
        with pytest.raises(HearthlineError, match="locked"):
            await open_configured_log(*arguments).__aenter__()
    with pytest.raises(HearthlineError, match="single coordinator"):
        await open_configured_log(build_local_config(3), *arguments[1:]).__aenter__()


@pytest.mark.parametrize("version", [None, "unknown", "3.3.25", "3.5.2", "3.6.0"])
async def test_missing_or_unsupported_etcd_binary_is_explained(tmp_path, version):
    path = tmp_path / "etcd"
    if version is not None:
        path.write_text(f"#!/bin/sh\necho etcd Version: {version}\n")
        path.chmod(0o700)
    config = msgspec.structs.replace(build_local_config(3), etcd=EtcdConfig(str(path)))
    with pytest.raises(HearthlineError, match="install etcd"):
        await open_configured_log(config, SECRET, "coordinator-0", tmp_path).__aenter__()


def test_unsupported_etcd_on_the_path_does_not_hide_a_supported_one(tmp_path, monkeypatch):
    expected, path = etcd_process.find_binary("etcd"), tmp_path / "etcd"
    path.write_text("#!/bin/sh\necho etcd Version: 3.6.0\n")
    path.chmod(0o700)
    monkeypatch.setenv("PATH", str(tmp_path), prepend=os.pathsep)
    assert etcd_process.find_binary("etcd") == expected


async def test_record_that_an_earlier_release_compressed_is_read(logs, monkeypatch):
    with monkeypatch.context() as patch:
        patch.setattr(etcd_log, "_COMPRESSOR", zlib)
        first = await logs[0].append_record(LOG_START, b"zlib")
    second = await logs[0].append_record(first.position, b"zstd")
    assert await logs[0].read_records(LOG_START, 60) in ([first], [first, second])
    assert await logs[0].read_records(first.position, 60) == [second]
