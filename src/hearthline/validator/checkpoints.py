"""Checkpoints of announced replays, from which that of a partial shard is finished in time."""

import logging
from collections import defaultdict
from pathlib import Path

import numpy as np

from hearthline.model.training import Checkpoint
from hearthline.protocol.committees.partial_replays import compute_part_size
from hearthline.protocol.records import RoundOpening
from hearthline.protocol.shards import Shard
from hearthline.validator.buffers import BufferStore

_MEMORY_LIMIT = 2**28  # bytes; further checkpoints go to a temporary file

_logger = logging.getLogger(__name__)


def list_part_ends(start: int, sequence_count: int, opening: RoundOpening) -> list[int]:
    """Return the sequence count after each part from `start` on."""
    part_size = compute_part_size(opening)
    return [*range(start + part_size, sequence_count, part_size), sequence_count]


class CheckpointStore:
    """The checkpoints of one round. A lost one costs only time."""

    def __init__(self, directory: Path) -> None:
        self._buffers = BufferStore(directory, _MEMORY_LIMIT)
        self._sequence_counts: defaultdict[str, list[int]] = defaultdict(list)  # by shard seed

    def close(self) -> None:
        """Free all checkpoints."""
        self._buffers.close()

    async def add_checkpoint(self, shard: Shard, checkpoint: Checkpoint) -> None:
        """Keep a `checkpoint` of the training on `shard`."""
        data = np.concatenate([checkpoint.difference, checkpoint.squares]).data.cast("B")
        try:
            await self._buffers.add_buffer((shard.seed, checkpoint.sequence_count), data)
        except OSError as error:
            _logger.warning("cannot keep a checkpoint of a replay: %s", error)
        else:
            self._sequence_counts[shard.seed].append(checkpoint.sequence_count)

    async def find_checkpoint(self, shard: Shard) -> Checkpoint | None:
        """Return the latest checkpoint within the first `shard.sequence_count` sequences."""
        counts = (
            item for item in self._sequence_counts[shard.seed] if item <= shard.sequence_count
        )
        for count in sorted(counts, reverse=True):
            if (data := await self._buffers.get_buffer((shard.seed, count))) is not None:
                difference, squares = np.frombuffer(data, np.float32).reshape(2, -1)
                return Checkpoint(difference, squares, count)
        return None
