"""When a node credits the proof of a peer that has not failed."""

import asyncio
from unittest.mock import Mock

import pytest

from hearthline.client.reveal_sender import UploadState
from hearthline.protocol.crypto import Signed
from hearthline.protocol.errors import ErrorCode, RefusedError
from hearthline.protocol.messages import Reveal
from hearthline.storage.start_proofs import StartProofs
from tests.storage.test_allowances import DEADLINE_MS, KEY, Node

REVEAL = Signed(Reveal(KEY[0], "0" * 64, 1000, "0" * 64), KEY[1], "0" * 128)


@pytest.mark.parametrize(
    ("stamp_ms", "expected_ms"), [(DEADLINE_MS, 9000), (DEADLINE_MS + 1, 0), (None, 0)]
)
async def test_healthy_node_with_a_timely_stamp_confirms_its_proof(stamp_ms, expected_ms):
    """It may restart before the second upload ends and can borrow that stamp."""
    tasks = []

    async def send_request(name, method, path, result_type):
        if result_type is UploadState:
            return UploadState(0, False, True)
        if stamp_ms is None:
            raise RefusedError(ErrorCode.NOT_FOUND, "no stamp")
        return stamp_ms

    def create_proofs(name, node):
        context = Mock(get_seeds=lambda number: Mock(checksum="secret"))
        context.name, context.status.reveal_deadline_ms = name, DEADLINE_MS
        context.coordinator.get_max_pool_time_ms = lambda: node.now_ms
        context.peers.health = Mock(down_names=set(), slow_names=set())
        context.peers.send_request = send_request
        context.start_task = lambda coroutine: tasks.append(asyncio.create_task(coroutine))
        return StartProofs(context, Mock(planner=Mock(allowances=node.allowances)))

    (first := Node(DEADLINE_MS - 10_000)).run_until(DEADLINE_MS - 2000, 1000)
    assert first.finish_upload()
    proof, second = create_proofs("a0", first).issue_proof(KEY), Node(DEADLINE_MS - 1000)
    create_proofs("a1", second).redeem_proof(REVEAL, proof)
    await asyncio.gather(*tasks)
    assert second.find_expiry_ms(1000) == expected_ms
