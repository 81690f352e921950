import contextlib

import pytest
from msgspec.structs import replace

from hearthline.pool.config import build_local_config, find_free_ports
from tests.support.storage_cluster import PARAMETERS, run_cluster
from tests.support.tcp_proxy import TcpProxy


@pytest.fixture
async def cluster(tmp_path):
    async with run_cluster(tmp_path) as cluster:
        yield cluster


@pytest.fixture
async def single_node_cluster(tmp_path):
    async with run_cluster(tmp_path, storage_count=1) as cluster:
        yield cluster


@pytest.fixture
async def proxied_cluster(tmp_path):
    """Three storage nodes whose inbound traffic passes `cluster.proxies[name]`."""
    config = build_local_config(1, 3, PARAMETERS)
    async with contextlib.AsyncExitStack() as stack:
        proxies, nodes = {}, []
        for node, port in zip(config.storage, find_free_ports(3), strict=True):
            proxy = TcpProxy(port, int(node.listen.split(":")[1]))
            proxies[node.name] = await stack.enter_async_context(proxy)
            nodes.append(replace(node, url=f"http://127.0.0.1:{port}"))
        async with run_cluster(tmp_path, config=replace(config, storage=tuple(nodes))) as cluster:
            cluster.proxies = proxies
            yield cluster
