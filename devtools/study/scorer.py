"""A scorer that needs no validator's pipeline, for studies and tests."""

import numpy as np
from numpy.typing import NDArray

from hearthline.model.adapter import Adapter
from hearthline.model.network import Network
from hearthline.model.scorer import CheckInputs, ScoringRequest, UpdateScorer, compute_row_gradients
from hearthline.model.training import RowReader
from hearthline.protocol.arithmetic.previews import PreviewFormat
from hearthline.protocol.arithmetic.tensors import Buffer
from hearthline.protocol.crypto import Seed
from hearthline.protocol.records import RoundChallenge, RoundOpening
from hearthline.protocol.scoring.declarations import RowSelection, read_update, select_rows
from hearthline.protocol.scoring.measurements import RowCheck
from hearthline.protocol.shards import Shard
from hearthline.protocol.tokens import Tokens


class RoundScorer(UpdateScorer):
    """Also runs all steps of a row check in one call, for the round of `opening`."""

    def __init__(
        self,
        network: Network,
        opening: RoundOpening,
        adapter: Adapter,
        challenge: RoundChallenge,
        batch_tokens: Tokens,
        gradient: NDArray[np.int16],
        read_rows: RowReader,
    ) -> None:
        super().__init__(network, adapter, challenge, batch_tokens, gradient)
        self._opening = opening
        self._adapter = adapter
        self._read_rows = read_rows

    def select_rows(
        self,
        shard: Shard,
        data: Buffer,
        check_seed: Seed,
        preview_format: PreviewFormat | None = None,
    ) -> RowSelection | None:
        """Return the rows that `check_rows` reads, if there are any. It runs no model."""
        spec, count = self._network.spec, shard.sequence_count
        _, row_gains = read_update(spec, self._rules, count, data, preview_format)
        return select_rows(self._opening, self._rules, shard, row_gains, check_seed)

    def check_rows(
        self,
        shard: Shard,
        data: Buffer,
        check_seed: Seed,
        preview_format: PreviewFormat | None = None,
    ) -> RowCheck:
        """Recompute the declared gains that `check_seed` selects."""
        if (selection := self.select_rows(shard, data, check_seed, preview_format)) is None:
            return RowCheck()
        tokens = self._read_rows(list(selection.training_indexes))
        gradients = compute_row_gradients(self._network, self._adapter, tokens, check_seed)
        check = CheckInputs(selection, gradients)
        array = np.frombuffer(data, np.uint8)
        return self.check_update(ScoringRequest(shard, array, check, True, preview_format))
