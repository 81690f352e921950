"""Row gradients are the same before the reveal and on arrival, and are computed once."""

import asyncio
from types import SimpleNamespace
from unittest.mock import AsyncMock

import numpy as np
import pytest
from msgspec.structs import replace

from devtools.study.rounds import StudyRound
from devtools.study.settings import StudySettings
from hearthline.protocol.arithmetic.tensors import encode_update
from hearthline.protocol.committees.tasks import UNUSED_CHECK_SEED, AssignedCommit, UpdateRevealed
from hearthline.protocol.errors import ErrorCode, RefusedError
from hearthline.protocol.genesis import BlobRef
from hearthline.protocol.parameters import Parameters
from hearthline.protocol.shards import Shard
from hearthline.validator import buffers
from hearthline.validator.row_checks import RowChecks
from hearthline.validator.threads import JobPriority, ModelThreads
from tests.support.scoring import get_tiny_round

ROW_GAINS = np.arange(64, dtype=np.int32)
COMMIT = AssignedCommit(Shard("a" * 64, "a" * 64, 64), BlobRef("b" * 64, 256), "c" * 64)
UPDATE = UpdateRevealed(0, COMMIT.shard, BlobRef("d" * 64, 0), COMMIT.check_seed)


@pytest.mark.parametrize("case", ["memory", "file", "lost", "unwritable", "revealed"])
async def test_arrival_computes_only_what_precomputation_did_not(tmp_path, monkeypatch, case):
    tiny = await asyncio.to_thread(get_tiny_round)
    study_round = StudyRound(tiny.pool, tiny.state, StudySettings())
    data = encode_update(tiny.spec, np.ones(tiny.spec.value_count, np.int16), ROW_GAINS)
    memory_limit = 0 if case in ("file", "unwritable") else buffers.MEMORY_LIMIT
    threads, store = ModelThreads(tiny.network, 1), buffers.BufferStore(tmp_path, memory_limit)

    async def fetch_blob(blob):
        if case == "lost":
            raise RefusedError(ErrorCode.NOT_FOUND, "no node has the blob")
        return ROW_GAINS.tobytes()

    async def fetch_rows(segments, indexes):
        return tiny.training_tokens[list(indexes)]

    async def fetch_inputs():
        return tiny.adapter, study_round.rules

    def fail_write(key, data):
        raise OSError("no space left on device")

    context = SimpleNamespace(
        job=SimpleNamespace(model=tiny.spec),
        storage=SimpleNamespace(fetch_blob=fetch_blob),
        assets=SimpleNamespace(fetch_rows=fetch_rows),
        threads=threads,
    )
    checks = RowChecks(context, study_round.opening, store, fetch_inputs)
    counts = [threads.token_count]
    expected = await checks.prepare_check(UPDATE, data, JobPriority.VOTE)
    counts.append(threads.token_count)
    if case == "unwritable":
        monkeypatch.setattr(store, "_append_to_file", fail_write)
    if case == "revealed":
        checks.skip_precomputation(UPDATE)
    await checks.precompute_gradients([COMMIT])
    counts.append(threads.token_count)
    actual = await checks.prepare_check(UPDATE, data, JobPriority.ARRIVAL)
    cost, *costs = np.diff([*counts, threads.token_count])
    assert costs[0] == (0 if case in ("lost", "revealed") else cost)
    assert costs[1] == (0 if case in ("memory", "file") else cost) and cost > 0
    assert actual.selection == expected.selection
    assert np.array_equal(actual.gradients, expected.gradients)
    unchecked = replace(UPDATE, check_seed=UNUSED_CHECK_SEED)
    assert await checks.prepare_check(unchecked, data, JobPriority.ARRIVAL) is None
    threads.close()
    store.close()


@pytest.mark.parametrize(("commit_count", "expected_count"), [(35, 3), (350, 16)])
async def test_few_commitments_open_few_connections(commit_count, expected_count):
    running_counts = [0]

    async def fetch_blob(blob):
        running_counts.append(running_counts[-1] + 1)
        await asyncio.sleep(0)
        running_counts.append(running_counts[-1] - 1)
        raise RefusedError(ErrorCode.NOT_FOUND, "no node has the blob")

    context = SimpleNamespace(
        storage=SimpleNamespace(fetch_blob=fetch_blob), threads=SimpleNamespace(executors=[None])
    )
    opening = SimpleNamespace(parameters=Parameters())
    checks = RowChecks(context, opening, None, AsyncMock(return_value=(None, None)))
    await checks.precompute_gradients([COMMIT] * commit_count)
    assert (max(running_counts), len(running_counts)) == (expected_count, 2 * commit_count + 1)
