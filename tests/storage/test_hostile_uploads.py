"""Uploads that are refused or never finished take bounded disk space, and block no other upload."""

import asyncio
import contextlib
import shutil

import numpy as np
import pytest
from msgspec.structs import replace

from hearthline.client.reveal_sender import UploadState
from hearthline.client.uplink import MAX_PROBE_SIZE, PROBE_PATH
from hearthline.protocol.arithmetic import tensors
from hearthline.storage import node
from hearthline.storage.probes import MAX_PROBES
from tests.support.storage_cluster import read_raw_response, run_cluster, wait_until

NODE = "storage-0"
FREE_SIZE = 100_000_000


def run_storage_with_small_disk(pool, name):
    usage = shutil.disk_usage(pool.path)._replace(free=FREE_SIZE)
    shutil.disk_usage = lambda path: usage
    return node.run_storage(pool, name)


@pytest.fixture
async def small_disk_cluster(tmp_path):
    """Updates have 4 MB, and the model has 8 MB."""

    def start_storage(processes, name):
        target = f"{__name__}:run_storage_with_small_disk"
        processes.start_node(name, target, {"pool": processes.pool, "name": name})

    async with run_cluster(tmp_path, 1, 2_000_000, start_storage=start_storage) as cluster:
        yield cluster


def list_partial_files(cluster):
    return list(cluster.pool.get_node_directory(NODE).glob("partial/[0-9]*"))


async def get_upload_state(cluster, message):
    path = f"/v1/reveals/{message.body.round_number}/{message.key}"
    return await cluster.client.send_request(NODE, "GET", path, UploadState)


@contextlib.asynccontextmanager
async def hold_uploads(cluster, path, messages, size, prefix, refusal_count):
    """Send `prefix` once per message, and yield the codes of the first `refusal_count` answers."""
    with contextlib.ExitStack() as stack:
        responses = []
        for message in messages:
            reader, writer = await cluster.open_upload(NODE, path, message, size)
            writer.write(prefix)
            responses.append(asyncio.create_task(read_raw_response(reader)))
            stack.callback(writer.close)
            stack.callback(responses[-1].cancel)
        await wait_until(lambda: sum(task.done() for task in responses) >= refusal_count)
        yield {task.result()["code"] for task in responses if task.done()}


async def test_interrupted_reveal_is_dropped_when_its_refusal_arrives(small_disk_cluster):
    cluster = small_disk_cluster
    cluster.round_number, model = 10**9, cluster.pool.genesis.initial_model
    submission = cluster.sign_submission(cluster.round_number, model, cluster.build_update())
    cluster.processes.pause_node("coordinator-0")
    (await cluster.send_prefix(submission, 3_000_000))[1].close()

    async def is_interrupted():
        return not (await get_upload_state(cluster, submission.reveal)).is_active

    await wait_until(is_interrupted)
    assert list_partial_files(cluster)
    cluster.processes.resume_node("coordinator-0")
    await wait_until(lambda: not list_partial_files(cluster), 30)
    assert (await get_upload_state(cluster, submission.reveal)).offset == 0


async def test_unchecked_reveals_take_a_quarter_of_the_disk_at_most(small_disk_cluster):
    cluster = small_disk_cluster
    (valid,) = await cluster.open_reveal_window()
    data, number = valid.data, cluster.round_number
    messages = [cluster.sign_submission(number, valid.blob, data).reveal for _ in range(12)]
    cluster.processes.pause_node("coordinator-0")
    count = len(messages) - FREE_SIZE // 4 // len(data)
    async with hold_uploads(cluster, "/v1/reveals", messages, len(data), data[:-1], count) as codes:
        assert codes == {"overloaded"}
        states = [await get_upload_state(cluster, message) for message in messages]
        assert sum(state.offset for state in states) <= FREE_SIZE // 4
    cluster.processes.resume_node("coordinator-0")
    await cluster.upload_reveals([valid])
    await wait_until(lambda: not list_partial_files(cluster))


async def test_few_malformed_reveals_wait_for_a_coordinator(small_disk_cluster):
    cluster = small_disk_cluster
    model = cluster.pool.genesis.initial_model
    blob = replace(model, size=2**21)  # no update has this size
    messages = [cluster.sign_submission(1, model, blob).reveal for _ in range(30)]
    cluster.processes.pause_node("coordinator-0")
    count = len(messages) - FREE_SIZE // 4 // 2**20
    async with hold_uploads(cluster, "/v1/reveals", messages, blob.size, b"", count) as codes:
        assert codes == {"overloaded"}
    cluster.processes.resume_node("coordinator-0")


async def test_sum_without_a_task_is_refused_before_its_body(single_node_cluster):
    cluster = single_node_cluster
    await cluster.reveal_before_seal(1)
    task = replace(await anext(cluster.answer_tasks()), task_id=10**6, value_count=10**6)
    data = tensors.encode_sum(np.zeros(task.value_count, np.int16))
    messages = [cluster.sign_sum(task, data)]
    async with hold_uploads(cluster, "/v1/sums", messages, len(data), b"", 1) as codes:
        assert codes == {"not_assigned"}


async def test_one_task_admits_two_concurrent_sums(single_node_cluster):
    cluster = single_node_cluster
    await cluster.reveal_before_seal(1)
    task = await anext(cluster.answer_tasks())
    data = tensors.encode_sum(await cluster.compute_sum(task))
    messages = [cluster.sign_sum(task, data[:-1] + bytes([index])) for index in range(10)]
    async with hold_uploads(cluster, "/v1/sums", messages, len(data), data[:-1], 8) as codes:
        assert codes == {"overloaded"}


async def test_incomplete_restores_are_bounded_and_block_no_other(small_disk_cluster):
    cluster = small_disk_cluster
    model = cluster.pool.genesis.initial_model
    path, count = f"/v1/blobs/{model.digest}", 12 - FREE_SIZE // 4 // model.size
    async with hold_uploads(cluster, path, [None] * 12, model.size, bytes(9000), count) as codes:
        assert codes == {"overloaded"}
        restored = await cluster.client.restore_blob(cluster.pool.public_directory / model.digest)
        assert restored.holders == (NODE,)
    await wait_until(lambda: not list_partial_files(cluster))


async def test_stalled_probes_block_no_other(single_node_cluster):
    cluster, messages = single_node_cluster, [None] * (MAX_PROBES + 1)
    async with hold_uploads(cluster, PROBE_PATH, messages, MAX_PROBE_SIZE, b"", 1) as codes:
        assert codes == {"overloaded"}
        async with cluster.session.put(cluster.client.urls[NODE] + PROBE_PATH, data=b"x") as probe:
            assert probe.status == 200
