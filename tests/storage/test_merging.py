import contextlib
import glob
from pathlib import Path

import numpy as np
import pytest
from msgspec.structs import replace
from nacl.signing import SigningKey

from hearthline.pool.files import write_to_store
from hearthline.protocol.arithmetic import tensors
from hearthline.protocol.arithmetic.merge import (
    apply_momentum,
    apply_step,
    compute_mean,
)
from hearthline.protocol.arithmetic.sketch import BLOCK_LENGTH, CHECKSUM_MODULUS
from hearthline.protocol.committees.tasks import MeanInputs, SumInput, SumTask
from hearthline.protocol.crypto import compute_digest, sign_message
from hearthline.protocol.errors import RefusedError
from hearthline.protocol.genesis import BlobRef
from hearthline.storage.disk import Disk
from hearthline.storage.joins import iterate_mean_blocks
from hearthline.storage.sums import SumWriter
from tests.support.checksums import compute_checksum
from tests.support.storage_cluster import run_cluster, wait_until


async def upload_leaf_sum(cluster, task):
    """Return the mean and its blob."""
    total = await cluster.compute_sum(task)
    await cluster.upload_sum(task, total)
    mean = compute_mean(total, sum(item.weight for item in task.inputs))
    mean_data = tensors.encode_mean(mean)
    return mean, BlobRef(compute_digest(mean_data), len(mean_data))


async def check_model(cluster, previous_data, mean):
    header = await cluster.coordinator.get_header(cluster.round_number, wait=True)
    assert header.step > 0
    opening, velocity = await cluster.coordinator.get_opening(cluster.round_number), None
    if opening.velocity:
        velocity_data = await cluster.client.fetch_blob(opening.velocity)
        velocity = tensors.decode_velocity(cluster.spec, velocity_data)
    direction, velocity = apply_momentum(mean, velocity, opening.procedure.momentum)
    expected_velocity = tensors.encode_velocity(cluster.spec, velocity)
    assert await cluster.client.fetch_blob(header.velocity) == expected_velocity
    assert len(cluster.list_holders(header.velocity) & set(header.velocity.holders)) >= 2
    adapter = tensors.decode_model(cluster.spec, previous_data)
    expected = tensors.encode_model(
        cluster.spec, apply_step(cluster.spec, adapter, direction, header.step)
    )
    assert await cluster.client.fetch_blob(header.model, is_relayed=True) == expected
    assert len(cluster.list_holders(header.model) & set(header.model.holders)) >= 2
    return [header.model, header.velocity], expected


async def test_models_equal_the_reference_arithmetic_despite_corrupt_inputs(tmp_path):
    async with run_cluster(tmp_path, value_count=600_001) as cluster:
        model = cluster.pool.genesis.initial_model
        data, mean_blobs = await cluster.client.fetch_blob(model), []
        inputs = [model]
        for _ in range(2):
            await cluster.reveal_before_seal(3)
            async for task in cluster.answer_tasks():
                for blob in inputs:
                    for name in set(cluster.names) - set(blob.holders[:1]):
                        for path in cluster.find_files(name, blob):
                            path.write_bytes(path.read_bytes()[:-4] + b"\x7f" * 4)
                mean, mean_blob = await upload_leaf_sum(cluster, task)
                mean_blobs.append(mean_blob)
            inputs, data = await check_model(cluster, data, mean)
        await wait_until(lambda: not cluster.list_holders(mean_blobs[0]))


async def test_parts_of_a_sum_have_checksums_that_add_up_and_are_read_singly(cluster, tmp_path):
    seed, start, length = "1" * 64, BLOCK_LENGTH, 2 * BLOCK_LENGTH
    values = np.random.default_rng(0).integers(-(2**30), 2**30, 2 * length + 5)
    data = tensors.encode_sum(values)
    message = cluster.sign_sum(SumTask(0, (), start, len(values), length, 0), data)
    with (
        contextlib.closing(Disk(tmp_path / "partial", 0)) as disk,
        disk.create_partial_file(0) as file,
    ):
        writer = SumWriter(cluster.spec, seed, message.body, file)
        for offset in range(0, len(data), 99_999):
            writer.add_chunk(data[offset : offset + 99_999])
        entry = writer.build_entry(message, "storage-0")
    assert entry.checksum == compute_checksum(seed, values, start)
    write_to_store(data, cluster.pool.public_directory)
    offsets = range(0, len(values), length)
    for offset, part, checksum in zip(offsets, entry.parts, entry.part_checksums, strict=True):
        expected = values[offset : offset + length].astype("<i4")
        assert await cluster.client.fetch_part(entry.blob, part) == expected.tobytes()
        assert checksum == compute_checksum(seed, expected, start + offset)
    with pytest.raises(RefusedError, match="corrupt"):
        await cluster.create_client(timeout_s=0).fetch_part(entry.blob, replace(part, offset=1))


def test_range_sums_of_any_width_are_joined_exactly_unless_a_file_is_corrupt(tmp_path):
    rng, count, weight = np.random.default_rng(0), 3 * BLOCK_LENGTH + 5, 2**20 + 1
    waves = [rng.integers(-limit, limit, count) for limit in (2**10, 2**30, 2**33)]
    sums, paths = [], []
    for values in waves:
        for start, end in ((2 * BLOCK_LENGTH, count), (0, 2 * BLOCK_LENGTH)):
            blob = write_to_store(tensors.encode_sum(values[start:end]), tmp_path)
            sums.append(SumInput(blob, start, end - start))
            paths.append(tmp_path / blob.digest)
    inputs = MeanInputs(1, tuple(sums), weight)
    expected = compute_mean(sum(waves), weight).tobytes()
    assert b"".join(iterate_mean_blocks(inputs, paths, count)) == expected
    paths[3].write_bytes(paths[3].read_bytes()[:-4] + bytes(4))
    with pytest.raises(RefusedError, match="corrupt"):
        list(iterate_mean_blocks(inputs, paths, count))


async def test_model_is_built_while_a_builder_is_paused(cluster):
    data = await cluster.client.fetch_blob(cluster.pool.genesis.initial_model)
    await cluster.reveal_before_seal(2)
    async for task in cluster.answer_tasks():
        mean, _ = await upload_leaf_sum(cluster, task)
        (holder,) = (await cluster.wait_for_status(lambda status: status.mean)).mean.holders
        cluster.processes.pause_node(min(set(cluster.names) - {holder}))
    await check_model(cluster, data, mean)


@pytest.mark.parametrize("is_restarted", [False, True])
async def test_candidates_are_stored_during_the_vote_and_the_loser_is_deleted(
    cluster, is_restarted
):
    durable = "[cp]*"  # the directories of candidates and of permanent blobs

    def list_digests(pattern):
        directories = map(cluster.pool.get_node_directory, cluster.names)
        return {  # unlike `Path.glob`, this skips a directory that a node deletes meanwhile
            Path(path).name
            for item in directories
            for path in glob.glob(f"blobs-v1/{pattern}/*", root_dir=item)
        }

    earlier_digests = list_digests(durable)
    await cluster.reveal_before_seal(2, step_candidates=(600, 1200))
    async for task in cluster.answer_tasks():
        await upload_leaf_sum(cluster, task)
        await wait_until(lambda: len(list_digests(durable) - earlier_digests) == 3)
        for digest in list_digests(durable) - earlier_digests:
            blob = BlobRef(digest, 0)
            await wait_until(lambda blob=blob: len(cluster.list_holders(blob, durable)) == 3)
        if is_restarted:
            cluster.processes.kill_node("storage-0")
    header = await cluster.coordinator.get_header(cluster.round_number, wait=True)
    if is_restarted:
        cluster.processes.restart_node("storage-0")
    expected = earlier_digests | {header.model.digest, header.velocity.digest}
    await wait_until(lambda: list_digests(durable) == expected and not list_digests("candidate-*"))
    for blob in (header.model, header.velocity):
        assert len(cluster.list_holders(blob, "permanent-*")) == 3


async def test_another_node_logs_the_mean_of_a_killed_one(cluster):
    data = await cluster.client.fetch_blob(cluster.pool.genesis.initial_model)
    await cluster.reveal_before_seal(2)
    async for task in cluster.answer_tasks():
        mean, blob = await upload_leaf_sum(cluster, task)
        first = (await cluster.wait_for_status(lambda status: status.mean)).mean
        await wait_until(lambda blob=blob: len(cluster.list_holders(blob)) == 3)
        (item,) = (await cluster.coordinator.get_mean_inputs(cluster.round_number, 0)).sums
        await wait_until(lambda item=item: len(cluster.list_holders(item.blob)) == 3)
        cluster.processes.kill_node(first.holders[0])
        status = await cluster.wait_for_status(lambda status, first=first: status.mean != first)
        assert status.mean.digest == blob.digest
    await check_model(cluster, data, mean)


async def test_sum_upload_passes_dead_and_paused_nodes(cluster):
    await cluster.reveal_before_seal(2)
    task = await anext(cluster.answer_tasks())
    data = tensors.encode_sum(await cluster.compute_sum(task))
    message = cluster.sign_sum(task, data)
    first_name, second_name, third_name = cluster.client.placement.rank_nodes(message.signature)
    cluster.processes.pause_node(first_name)
    cluster.processes.kill_node(second_name)
    await cluster.client.upload_sum(message, data)
    assert list(
        cluster.pool.get_node_directory(third_name).glob(f"blobs-v1/*/{message.body.digest}")
    )


async def test_refused_uploads_of_a_validator_take_no_disk_space(single_node_cluster):
    cluster = single_node_cluster
    await cluster.reveal_before_seal(1)
    task = await anext(cluster.answer_tasks())
    total, stored_count = await cluster.compute_sum(task), 0
    for offset in range(1, 11):
        data = tensors.encode_sum(total + offset)
        with pytest.raises(RefusedError, match="not_assigned"):
            await cluster.client.upload_sum(
                cluster.sign_sum(replace(task, task_id=999), data), data
            )
        stored_count += len(cluster.list_holders(BlobRef(compute_digest(data), len(data))))
    assert stored_count == 0


async def test_invalid_sums_are_refused_and_a_wrong_one_yields_no_mean(single_node_cluster):
    cluster = single_node_cluster
    await cluster.reveal_before_seal(2)
    task = await anext(cluster.answer_tasks())
    total = await cluster.compute_sum(task)
    unit = np.zeros_like(total)
    unit[-1] = 1
    data = tensors.encode_sum(total)
    valid = cluster.sign_sum(task, data)
    unassigned = sign_message(SigningKey.generate(), cluster.pool.pool_id, valid.body)
    for message, body, expected in [
        (replace(valid, signature="1" * 128), data, "bad_signature"),
        (unassigned, data, "not_assigned"),
        (valid, tensors.encode_sum(total + unit), "malformed: the body has digest"),
        (cluster.sign_sum(replace(task, divisor=1), data), data, "malformed: .* differs"),
        (None, data[:-4], "malformed: the sum has"),
        (None, data * 3, "too_large"),
        (None, data.replace(b"I32", b"F32", 1), "canonical safetensors header"),
        (None, tensors.encode_sum(total + unit * CHECKSUM_MODULUS), "magnitude"),
        (None, tensors.encode_sum(total - unit * CHECKSUM_MODULUS), "magnitude"),
    ]:
        with pytest.raises(RefusedError, match=expected):
            await cluster.client.upload_sum(message or cluster.sign_sum(task, body), body)
    wrong = tensors.encode_sum(total + unit * 2**32)
    await cluster.client.upload_sum(cluster.sign_sum(task, wrong), wrong)
    with pytest.raises(RefusedError, match="task_closed"):
        await cluster.client.upload_sum(valid, data)
    assert (await cluster.coordinator.get_status()).mean is None
