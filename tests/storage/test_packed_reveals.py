"""Reveals of packed update files."""

from unittest.mock import Mock

import numpy as np
import pytest

from hearthline.operations.recomputation import check_audit_targets
from hearthline.protocol.arithmetic.packed_updates import pack_update
from hearthline.protocol.arithmetic.sketch import compute_sketch
from hearthline.protocol.arithmetic.tensors import decode_update
from hearthline.protocol.errors import RefusedError
from hearthline.protocol.messages import Commit
from hearthline.protocol.shards import Shard, derive_shard_seed
from tests.support.storage_cluster import run_cluster


def encode_packed(spec, values, row_gains):
    return pack_update(values, row_gains)


async def test_packed_and_plain_updates_are_merged_alike(tmp_path):
    async with run_cluster(tmp_path, value_count=1_000_001) as cluster:
        updates = [cluster.build_update(), cluster.build_update(encode=encode_packed)]
        assert len(updates[1]) < 0.85 * len(updates[0])
        submissions = await cluster.open_reveal_window(updates, early_close_ms=100)
        await cluster.upload_reveals(submissions)
        assert (await cluster.finish_round()).accepted_count == 2  # the sums' checksums match
        body = (await cluster.coordinator.get_record(cluster.round_number)).body
        key, count = submissions[1].reveal.key, submissions[1].commit.body.sequence_count
        target = Mock(
            shard=Shard(key, derive_shard_seed(body.seed, key), count),
            sketch=compute_sketch(
                body.challenge.seed, decode_update(cluster.spec, count, updates[1])[0]
            ),
        )
        assert await check_audit_targets(cluster.client, cluster.spec, body, [target]) == 0


async def test_invalid_packed_updates_are_refused_and_not_stored(cluster):
    data = cluster.build_update(encode=encode_packed)
    extremes = np.resize(np.array([-32768, 32767], np.int16), cluster.spec.value_count)
    cases = [
        (data[:8] + b"\x09" + data[9:], "malformed: .* a width outside"),
        (data[:5000] + data[5008:], "malformed: the blocks .* do not end"),
        (data[:5000] + bytes(8) + data[5000:], "malformed: the blocks .* do not end"),
        (data[:5000], "malformed: no update of this pool"),
        (cluster.build_update(extremes, encode_packed), "too_large"),
    ]
    submissions = await cluster.open_reveal_window([case[0] for case in cases])
    for submission, (_, expected) in zip(submissions, cases, strict=True):
        with pytest.raises(RefusedError, match=expected):
            await cluster.upload_reveals([submission])
        assert not cluster.list_holders(submission.blob)


async def test_packed_update_must_have_the_committed_number_of_row_gains(
    single_node_cluster, monkeypatch
):
    def commit_fewer_rows(round_number, commitment, sequence_count, digest):
        return Commit(round_number, commitment, sequence_count - 1, digest)

    cluster = single_node_cluster
    monkeypatch.setattr("tests.support.storage_cluster.Commit", commit_fewer_rows)
    submissions = await cluster.open_reveal_window([cluster.build_update(encode=encode_packed)])
    with pytest.raises(RefusedError, match="malformed: packed_sequence_count must be"):
        await cluster.upload_reveals(submissions)
