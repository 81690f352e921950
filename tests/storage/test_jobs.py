"""Storage nodes take the sizes of updates and models from the job of the open round."""

import asyncio
from unittest.mock import AsyncMock, Mock

import numpy as np
import pytest
from msgspec.structs import replace

from devtools.simulation import world
from hearthline.client.coordinator import Outcome
from hearthline.pool.files import write_to_store
from hearthline.protocol.arithmetic import tensors
from hearthline.protocol.entries import StartJob
from hearthline.protocol.errors import RefusedError
from hearthline.protocol.genesis import TensorSpec
from hearthline.protocol.messages import Reveal
from hearthline.storage.reveals import RevealQuery, RevealReceiver
from tests.support.synthetic_pool import create_segment


async def start_job(cluster, directory):
    """Log a job with a longer adapter, whose initial model only `directory` has."""
    client, genesis = cluster.coordinator, cluster.pool.genesis
    spec = replace(cluster.spec, layout=(TensorSpec("adapter", (cluster.spec.value_count + 999,)),))
    model_data = tensors.encode_model(spec, np.ones(spec.value_count, np.float32))
    job = replace(
        await client.get_job(1),
        number=2,
        model=spec,
        initial_model=write_to_store(model_data, directory),
        data=create_segment(cluster.pool.held_out_directory, seed=1),
        reference=genesis.configuration.reference,
    )
    parameters = await client.get_parameters()
    (outcome,) = await client.append_entries([StartJob(job, parameters, parameters, (0,))])
    outcome.raise_refusal()
    return job


async def test_open_round_ends_with_its_own_job_and_the_next_has_the_new_one(cluster, tmp_path):
    await cluster.reveal_before_seal(2)
    job = await start_job(cluster, tmp_path / "job")
    await cluster.client.restore_blob(tmp_path / "job" / job.initial_model.digest)  # needs no token
    header = await cluster.finish_round()
    assert (header.job_number, header.model.size) == (1, cluster.pool.genesis.initial_model.size)

    cluster.spec = job.model
    await cluster.reveal_before_seal(2)
    header = await cluster.finish_round()
    assert (header.job_number, header.model.size) == (2, job.initial_model.size)
    assert header.step and header.accepted_count == 2
    assert len(await cluster.client.fetch_blob(header.model, is_relayed=True)) == header.model.size


@pytest.mark.parametrize(("has_seen_round", "code"), [(True, "malformed"), (False, "unavailable")])
async def test_update_of_a_round_that_the_node_has_not_seen_can_be_sent_again(has_seen_round, code):
    context = Mock(start_task=asyncio.create_task, check_reveal=AsyncMock(return_value=Outcome()))
    context.spec, context.has_seen_round = world.SPEC, lambda _: has_seen_round
    ingress = Mock(wait_for_timely_bytes=AsyncMock(), wait_for_earlier_bytes=AsyncMock())
    receiver = RevealReceiver(context, Mock(), Mock(), ingress, Mock())
    receiver._unchecked_limit = Mock(reserve_bytes=AsyncMock())
    message = world.wrap_message("a" * 64, Reveal(7, "b" * 64, 100, "c" * 64, "d" * 64))
    with pytest.raises(RefusedError, match=code):
        await receiver.receive_reveal(Mock(content_length=100), message, RevealQuery())
