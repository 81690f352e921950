import asyncio

import numpy as np
import pytest
from msgspec.structs import replace
from nacl.signing import SigningKey

from hearthline.protocol.arithmetic import tensors
from hearthline.protocol.arithmetic.merge import (
    CHECKSUM_MODULUS,
    apply_momentum,
    apply_step,
    compute_mean,
)
from hearthline.protocol.crypto import compute_digest, sign_message
from hearthline.protocol.errors import RefusedError
from hearthline.protocol.genesis import BlobRef
from hearthline.protocol.parameters import MAX_MOMENTUM
from tests.support.storage_cluster import run_cluster, wait_until


async def upload_root_sum(cluster, task):
    """Return the mean and its blob."""
    total = await cluster.compute_sum(task)
    data = tensors.encode_sum(total)
    await cluster.client.upload_sum(cluster.sign_sum(task, data), data)
    mean = compute_mean(total, task.divisor)
    mean_data = tensors.encode_mean(mean)
    return mean, BlobRef(compute_digest(mean_data), len(mean_data))


async def check_model(cluster, previous_data, mean):
    header = await cluster.coordinator.get_header(cluster.round_number, wait=True)
    assert header.step > 0
    opening, velocity = await cluster.coordinator.get_opening(cluster.round_number), None
    if opening.velocity:
        velocity_data = await cluster.client.fetch_blob(opening.velocity)
        velocity = tensors.decode_velocity(cluster.spec, velocity_data)
    direction, velocity = apply_momentum(mean, velocity, opening.parameters.momentum)
    expected_velocity = tensors.encode_velocity(cluster.spec, velocity)
    assert await cluster.client.fetch_blob(header.velocity) == expected_velocity
    assert len(cluster.list_holders(header.velocity) & set(header.velocity.holders)) >= 2
    adapter = tensors.decode_model(cluster.spec, previous_data)
    expected = tensors.encode_model(
        cluster.spec, apply_step(cluster.spec, adapter, direction, header.step)
    )
    assert await cluster.client.fetch_blob(header.model, is_popular=True) == expected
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
                mean, mean_blob = await upload_root_sum(cluster, task)
                mean_blobs.append(mean_blob)
                for blob in inputs:
                    for name in set(cluster.names) - set(blob.holders[:1]):
                        for path in cluster.find_files(name, blob):
                            path.write_bytes(path.read_bytes()[:-4] + b"\x7f" * 4)
            inputs, data = await check_model(cluster, data, mean)
        await wait_until(lambda: not cluster.list_holders(mean_blobs[0]))


async def test_copies_of_the_mean_direction_and_velocity_are_duplicates(single_node_cluster):
    cluster, velocity = single_node_cluster, None

    async def run_round(updates):
        await cluster.reveal_before_seal(updates, momentum=MAX_MOMENTUM)
        async for task in cluster.answer_tasks():
            mean, _ = await upload_root_sum(cluster, task)
        await cluster.coordinator.get_header(cluster.round_number, wait=True)
        return mean

    for _ in range(3):
        mean = await run_round(1)
        direction, velocity = apply_momentum(mean, velocity, MAX_MOMENTUM)
    original = cluster.build_update()
    _, proof = tensors.decode_update(cluster.spec, cluster.spec.shard_sequence_count, original)
    copies = [
        tensors.encode_update(cluster.spec, (values // 8).astype(np.int16), proof)
        for values in (mean, direction, velocity)
    ]
    await run_round([original, *copies])
    updates = (await cluster.coordinator.get_record(cluster.round_number)).body.updates
    duplicates = {update.reveal.digest for update in updates if update.zero_reason == "duplicate"}
    assert duplicates == set(map(compute_digest, copies))


async def test_model_is_built_while_a_builder_is_paused(cluster):
    data = await cluster.client.fetch_blob(cluster.pool.genesis.initial_model)
    await cluster.reveal_before_seal(2)
    async for task in cluster.answer_tasks():
        mean, mean_blob = await upload_root_sum(cluster, task)
        cluster.processes.pause(min(set(cluster.names) - cluster.list_holders(mean_blob)))
    await check_model(cluster, data, mean)


async def test_sum_upload_passes_dead_and_paused_nodes(cluster):
    await cluster.reveal_before_seal(2)
    task = await anext(cluster.answer_tasks())
    data = tensors.encode_sum(await cluster.compute_sum(task))
    message = cluster.sign_sum(task, data)
    first_name, second_name, third_name = cluster.client.placement.rank_nodes(message.signature)
    cluster.processes.pause(first_name)
    cluster.processes.kill(second_name)
    await cluster.client.upload_sum(message, data)
    assert list(cluster.pool.get_node_directory(third_name).glob("blobs-v1/relayed-*/*"))


async def test_invalid_sums_are_refused_and_a_wrong_one_leaves_its_task_open(single_node_cluster):
    cluster = single_node_cluster
    await cluster.reveal_before_seal(2)
    task = await anext(cluster.answer_tasks())
    total = await cluster.compute_sum(task)
    unit = np.zeros_like(total)
    unit[-1] = 1
    data = tensors.encode_sum(total)
    valid = cluster.sign_sum(task, data)
    stranger = sign_message(SigningKey.generate(), cluster.pool.pool_id, valid.body)
    for message, body, expected in [
        (replace(valid, signature="1" * 128), data, "bad_signature"),
        (stranger, data, "not_assigned"),
        (valid, tensors.encode_sum(total + unit), "malformed: the body has digest"),
        (cluster.sign_sum(replace(task, divisor=1), data), data, "divisor"),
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
    with pytest.raises(RefusedError, match="already_reported"):
        await cluster.client.upload_sum(valid, data)
    assert (await cluster.coordinator.get_tree()).sums == [[False]]


async def test_each_node_pulls_a_popular_blob_once_and_never_relays_an_update(tmp_path):
    async with run_cluster(tmp_path / "pool", storage_count=7) as cluster:
        (submission,) = await cluster.open_reveal_window(replica_count=1)
        await cluster.upload_reveals([submission])
        holders = cluster.list_holders(submission.blob)
        update = replace(submission.blob, holders=tuple(holders))
        path = tmp_path / "tokens"
        path.write_bytes(data := np.random.default_rng(0).bytes(300_000))
        operator = cluster.create_client(operator_token=cluster.pool.operator_token)
        popular = await operator.upload_public_file(path)
        for blob, expected in [(update, submission.data), (popular, data)]:
            reads = [cluster.create_client().fetch_blob(blob, is_popular=True) for _ in range(140)]
            assert all(result == expected for result in await asyncio.gather(*reads))
        assert cluster.list_holders(update) == holders
        assert cluster.list_holders(popular) == set(cluster.names)
        metric = "hearthline_storage_pulled_bytes"
        pulled_sizes = [await cluster.read_metric(name, metric) for name in cluster.names]
        assert sum(pulled_sizes) < 2 * len(cluster.names) * len(data)  # allows for hedged pulls
