"""The update files of one round: honest ones, and those of simulated cheaters."""

import numpy as np
from wire import Identity, encode_tensors, expand_seed

HONEST_COUNT = 4
# These submit a file that nobody may score; client.py implements their protocol errors.
PROTOCOL_BEHAVIORS = ("late-commit", "late-reveal", "other-bytes", "other-salt", "withheld")


class UpdateGenerator:
    """Keeps the previous round's adapter and one of its updates for the replaying cheaters."""

    def __init__(self, seed, spec, model, training_tokens):
        self._seed, self._spec, self._model = seed, spec, model
        self._training_tokens = training_tokens
        self._random = np.random.default_rng(seed)
        self._previous_adapter = self._previous_update = None

    def generate_updates(self, opening, adapter, filler_count):
        """Yield (identity, sequence count, file) in the order in which they must be committed."""
        spec, random, shard_seed = self._spec, self._random, opening["shard_seed"]
        max_norm = 0.995 * opening["reference"]["max_update_norm"]

        def get_shard(identity, victim_key=None):
            labels = "shard", victim_key or identity.key, identity.derive_shard_nonce(shard_seed)
            data = expand_seed(shard_seed, 8 * spec["shard_sequence_count"], *labels)
            return self._training_tokens[np.frombuffer(data, "<u8") % len(self._training_tokens)]

        def train_update(identity, tokens=None):
            tokens = get_shard(identity) if tokens is None else tokens
            return self._model.train_update(adapter, tokens, shard_seed, identity.key)

        def build_update(identity, values, proof, norm_limit=max_norm):
            values = np.rint(values * min(1, norm_limit / max(1, np.linalg.norm(values))))
            tensors = {"update": values.astype(np.int16), "proof": proof}
            return identity, len(proof), encode_tensors("update", tensors)

        def build_proven_update(behavior, values):
            identity = Identity(self._seed, behavior)
            return build_update(identity, values, train_update(identity)[1])

        def draw_noise(norm):
            return random.normal(size=len(adapter)) * norm / len(adapter) ** 0.5

        identity = Identity(self._seed, "reference-shard")
        reference_shard = get_shard(identity, opening["parameters"]["reference_workers"][0])
        yield build_proven_update(identity.behavior, train_update(identity, reference_shard)[0])
        for index in range(HONEST_COUNT):
            identity = Identity(self._seed, "honest", index)
            values, proof = train_update(identity)
            yield build_update(identity, values, proof)
        norm = np.linalg.norm(values)
        previous_adapter, previous_update = self._previous_adapter, self._previous_update
        self._previous_adapter, self._previous_update = adapter, values

        identity = Identity(self._seed, "equivocator")
        yield build_update(identity, *train_update(identity))
        yield build_update(Identity(self._seed, "byte-copy"), values, proof)
        saturated = np.full(len(values), -32768.0)
        yield build_update(Identity(self._seed, "saturated"), saturated, proof, np.inf)
        identity, count, data = build_update(Identity(self._seed, "bad-header"), values, proof)
        yield identity, count, data.replace(b'"I16"', b'"F16"')
        for behavior in PROTOCOL_BEHAVIORS:
            yield build_update(Identity(self._seed, behavior), draw_noise(norm), proof)
        for index in range(filler_count):
            yield build_update(Identity(self._seed, "filler", index), draw_noise(norm), proof[:1])

        # The cheaters below have valid proofs. Half of them run in each round, to save CPU time.
        if opening["round_number"] % 2:
            yield build_proven_update("permuted", random.permutation(values))
            yield build_proven_update("negated", -0.3 * values)
            yield build_proven_update("rescaled-copy", 0.7 * values + draw_noise(0.1 * norm))
            constant_tokens = np.full_like(get_shard(identity), random.integers(1, 32))
            yield build_proven_update("constant-text", train_update(identity, constant_tokens)[0])
            return
        if previous_update is not None:
            yield build_proven_update("previous-update", previous_update)
            yield build_proven_update("model-difference", (adapter - previous_adapter) * 2.0**30)
        # The predictor trains its victim's shard and commits first, but must guess the nonce.
        identity = Identity(self._seed, "predicted")
        guessed_shard = get_shard(Identity(self._seed, "predictor"), identity.key)
        yield build_proven_update("predictor", train_update(identity, guessed_shard)[0])
        yield build_update(identity, *train_update(identity))
