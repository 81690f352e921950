"""Shard challenges: recomputing sequences of a worker's shard to check its proof."""

import numpy as np
from numpy.typing import NDArray
from torch import Tensor

from hearthline.model.network import Network, Tokens
from hearthline.model.proof import Projections, ProofRecorder, compute_agreement
from hearthline.pool.training_set import TrainingSet
from hearthline.protocol.crypto import PublicKey, Seed
from hearthline.protocol.records import RoundChallenge
from hearthline.protocol.sampling import compute_shard, draw_integers


def record_passes(
    network: Network,
    factors: dict[str, Tensor],
    tokens: Tokens,
    shard_seed: Seed,
    worker: PublicKey,
) -> ProofRecorder:
    """Run the passes of a shard proof on `tokens`, without training."""
    with ProofRecorder(network.model, shard_seed, worker) as recorder:
        for rows in network.split_passes(tokens):
            network.compute_logits(factors, rows)
    return recorder


class ShardChallenger:
    """Computes and caches one round's challenges, which need no update."""

    def __init__(
        self,
        network: Network,
        adapter: Tensor,
        challenge: RoundChallenge,
        shard_seed: Seed,
        training_set: TrainingSet,
    ) -> None:
        self._network = network
        self._factors = network.split_adapter(adapter)
        self._challenge = challenge
        self._shard_seed = shard_seed
        self._training_set = training_set
        self._expected: dict[tuple[PublicKey, int, int], Projections] = {}

    def _draw_rows(self, worker: PublicKey, sequence_count: int) -> NDArray[np.int64]:
        count = self._challenge.rules.challenge_sequence_count
        return draw_integers(self._challenge.seed, count, sequence_count, "challenge", worker)

    def prepare_challenge(
        self, worker: PublicKey, sequence_count: int, shard_nonce: int
    ) -> Projections:
        """Return the projections of the challenged sequences, computing them on first use."""
        cache_key = (worker, sequence_count, shard_nonce)
        if cache_key not in self._expected:
            self._expected[cache_key] = self._compute_projections(*cache_key)
        return self._expected[cache_key]

    def _compute_projections(
        self, worker: PublicKey, sequence_count: int, shard_nonce: int
    ) -> Projections:
        network, rules = self._network, self._challenge.rules
        shard = compute_shard(
            self._shard_seed, worker, shard_nonce, sequence_count, self._training_set.sequence_count
        )
        sequences = self._training_set.get_sequences(shard[self._draw_rows(worker, sequence_count)])
        tokens = sequences[:, : rules.challenge_length]
        return record_passes(
            network, self._factors, tokens, self._shard_seed, worker
        ).get_projections()

    def measure_proof(self, worker: PublicKey, shard_nonce: int, proof: NDArray[np.uint8]) -> float:
        """Return the agreement of the challenged rows of `proof`."""
        expected = self.prepare_challenge(worker, len(proof), shard_nonce)
        return compute_agreement(expected, proof[self._draw_rows(worker, len(proof))])
