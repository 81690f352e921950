"""A pool behind real nginx, with the configuration of examples/nginx."""

import asyncio
import contextlib
import io

import pytest
from msgspec.structs import replace

from hearthline.client.authentication import fetch_authentic_pool
from hearthline.client.coordinator import CoordinatorClient
from hearthline.pool.config import build_local_config
from tests.support.nginx import NGINX, run_nginx
from tests.support.storage_cluster import PARAMETERS, run_cluster, wait_until

BODY_LIMIT_LINE = "client_max_body_size 0;"

pytestmark = pytest.mark.skipif(NGINX is None, reason="nginx is not installed")


@contextlib.asynccontextmanager
async def run_behind_nginx(path, monkeypatch, omitted_line=None):
    config = build_local_config(1, 2, PARAMETERS)
    (coordinator,), (storage, proxy) = config.coordinators, config.storage
    url = f"https://{proxy.listen}"
    coordinator = replace(coordinator, url=f"{url}/pool", internal_url="", internal_listen="")
    config = replace(
        config, coordinators=(coordinator,), storage=(replace(storage, url=f"{url}/storage"),)
    )
    if omitted_line == BODY_LIMIT_LINE:  # the log archive would meet that limit before any reveal
        config = replace(config, disable_log_archive=True)
    with run_nginx(path, proxy.listen, coordinator.listen, storage.listen, omitted_line) as ca_file:
        monkeypatch.setenv("SSL_CERT_FILE", str(ca_file))
        options = {"value_count": 1_100_000, "ca_file": ca_file}
        async with run_cluster(path / "pool", config=config, **options) as cluster:
            yield cluster


async def test_round_with_a_resumed_upload_passes_the_proxy(tmp_path, monkeypatch):
    async with run_behind_nginx(tmp_path, monkeypatch) as cluster:
        (submission,) = await cluster.open_reveal_window()
        _, writer = await cluster.send_prefix(submission, 1_500_000)
        writer.transport.abort()
        path, remainder = "/v1/reveals?offset=1500000", io.BytesIO(submission.data[1_500_000:])
        assert "signature" in await cluster.put_message(
            "storage-0", path, submission.reveal, remainder
        )

        (submission,) = await cluster.reveal_before_seal(1)
        client = CoordinatorClient(cluster.processes.urls, session=cluster.session)
        await fetch_authentic_pool(client, cluster.pool.pool_id)
        worker = await cluster.create_home()
        statement, header = await asyncio.gather(
            worker.wait_for_statement(cluster.round_number, submission.reveal.key),
            cluster.finish_round(),
        )
        assert statement.header == header and statement.result.reward > 0
        assert await cluster.client.fetch_blob(header.model, is_relayed=True)


async def test_rows_pass_a_proxy_that_compresses_responses(tmp_path, monkeypatch):
    async with run_behind_nginx(tmp_path, monkeypatch) as cluster:
        blob = cluster.pool.genesis.initial_model
        data = (cluster.pool.public_directory / blob.digest).read_bytes()
        assert await cluster.client.fetch_items(blob, 0, 2048, [1]) == data[2048:4096]


@pytest.mark.parametrize("omitted_line", [None, "proxy_set_header Upgrade $http_upgrade;"])
async def test_storage_node_uses_a_stream_if_the_proxy_passes_it(
    tmp_path, monkeypatch, omitted_line
):
    async with run_behind_nginx(tmp_path, monkeypatch, omitted_line) as cluster:
        await cluster.reveal_before_seal(1)
        assert (await cluster.finish_round()).reveal_count == 1
        async with cluster.session.get(f"{cluster.processes.urls[0]}/metrics") as response:
            has_stream = 'streams_total{role="storage"} 1.0' in await response.text()
        assert has_stream == (omitted_line is None)


async def test_default_body_limit_of_the_proxy_is_named_in_the_log(tmp_path, monkeypatch, caplog):
    async with run_behind_nginx(tmp_path, monkeypatch, BODY_LIMIT_LINE) as cluster:
        upload = asyncio.create_task(cluster.upload_reveals(await cluster.open_reveal_window()))
        await wait_until(lambda: "HTTP status 413" in caplog.text)
        assert "client_max_body_size" in caplog.text
        upload.cancel()
