"""Uplink probes, and the measurement that workers make with them."""

import io

import pytest

from hearthline.client.uplink import MAX_PROBE_SIZE, PROBE_PATH, measure_uplink
from hearthline.protocol.errors import RefusedError

NODE = "storage-0"


async def test_oversized_and_chunked_probes_are_refused(single_node_cluster):
    async def generate_body():
        yield b"chunk"

    bodies = {"too_large": io.BytesIO(bytes(MAX_PROBE_SIZE + 1)), "malformed": generate_body()}
    for code, body in bodies.items():
        with pytest.raises(RefusedError, match=code):
            await single_node_cluster.client.send_request(NODE, "PUT", PROBE_PATH, dict, data=body)


async def test_rate_is_unknown_without_a_storage_node(single_node_cluster):
    home = await single_node_cluster.create_home()
    assert await measure_uplink(home, 1000) >= 1000
    single_node_cluster.processes.kill_node(NODE)
    assert await measure_uplink(home, 1000) is None
