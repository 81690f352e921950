"""The update files of one round: honest ones, and those of simulated cheaters."""

import cheaters
import numpy as np
from wire import Identity, encode_tensors, expand_seed

HONEST_COUNT = 4
PROTOCOL_BEHAVIORS = ("late-commit", "late-reveal", "other-bytes", "other-salt", "withheld")
MEAN_BEHAVIORS = ("mean-commit", "mean-swap")  # they substitute the open round's mean


class UpdateGenerator:
    """Keeps the previous round's adapter and updates for the replaying cheaters."""

    def __init__(self, seed, spec, model, training_tokens):
        self._seed, self._spec, self._model = seed, spec, model
        self._training_tokens = training_tokens
        self._random = np.random.default_rng(seed)
        self._opening = self._adapter = None
        self._honest_updates = []
        self._earlier_updates = []
        self.disclosed_batches, self.disclosed_means = [], []

    def _get_shard(self, identity, victim_key=None):
        shard_seed = self._opening["shard_seed"]
        labels = "shard", victim_key or identity.key, identity.derive_shard_nonce(shard_seed)
        data = expand_seed(shard_seed, 8 * self._spec["shard_sequence_count"], *labels)
        return self._training_tokens[np.frombuffer(data, "<u8") % len(self._training_tokens)]

    def _train_update(self, identity, tokens=None):
        tokens = self._get_shard(identity) if tokens is None else tokens
        shard_seed = self._opening["shard_seed"]
        return self._model.train_update(self._adapter, tokens, shard_seed, identity.key)

    def _build_update(self, identity, values, proof, is_clipped=True):
        if is_clipped:
            max_norm = 0.995 * self._opening["reference"]["max_update_norm"]
            values = values * min(1, max_norm / max(1, np.linalg.norm(values)))
        tensors = {"update": np.rint(values).clip(-32768, 32767).astype(np.int16), "proof": proof}
        return identity, len(proof), encode_tensors("update", tensors)

    def _build_proven_update(self, behavior, values, sequence_count=None, index=0):
        identity = Identity(self._seed, behavior, index)
        proof = self._train_update(identity, self._get_shard(identity)[:sequence_count])[1]
        return self._build_update(identity, values, proof)

    def generate_updates(self, opening, adapter, filler_count, has_proven_cheats):
        """Yield (identity, sequence count, file) in the order in which they must be committed."""
        previous_updates = self._honest_updates
        self._earlier_updates.append(previous_updates)
        model_difference = adapter - self._adapter if previous_updates else None
        self._opening, self._adapter, self._honest_updates = opening, adapter, []
        yield from self._generate_predictions()
        for index in range(HONEST_COUNT):
            identity = Identity(self._seed, "honest", index)
            values, proof = self._train_update(identity)
            self._honest_updates.append(values)
            if index == 0:
                # It commits last, so only a reserved slot admits it to a full round.
                last_update = self._build_update(identity, values, proof)
            else:
                yield self._build_update(identity, values, proof)
        yield from self._generate_invalid_updates(values, proof)
        norm = np.linalg.norm(values)
        for replay in cheaters.generate_replays(self.disclosed_means, self._earlier_updates, norm):
            yield self._build_proven_update(*replay, 2 * self._spec["training_batch_size"])
        if has_proven_cheats:
            yield from self._generate_proven_cheats(values, previous_updates, model_difference)
        for index in range(filler_count):
            noise = cheaters.scale_vector(self._random.normal(size=len(values)), norm)
            yield self._build_update(Identity(self._seed, "filler", index), noise, proof[:1])
        yield last_update

    def _generate_predictions(self):
        """A predictor trains its victim's shard and commits first, but must guess the nonce."""
        victim = Identity(self._seed, "predicted")
        reference_key = self._opening["parameters"]["reference_workers"][0]
        for behavior, key in [("reference-shard", reference_key), ("predictor", victim.key)]:
            identity = Identity(self._seed, behavior)
            values = self._train_update(identity, self._get_shard(identity, key))[0]
            yield self._build_proven_update(behavior, values)
        yield self._build_update(victim, *self._train_update(victim))
        for behavior, sequence_count in [("equivocator", None), ("resumed", None), ("slow", 24)]:
            identity = Identity(self._seed, behavior)
            tokens = self._get_shard(identity)[:sequence_count]
            yield self._build_update(identity, *self._train_update(identity, tokens))

    def _generate_invalid_updates(self, values, proof):
        seed, build_update = self._seed, self._build_update
        noise = cheaters.scale_vector(self._random.normal(size=len(values)), np.linalg.norm(values))
        yield build_update(Identity(seed, "byte-copy"), values, proof)
        yield build_update(Identity(seed, "stolen-commitment"), values, proof)
        yield build_update(Identity(seed, "unproven-copy"), values + 0.8 * noise, proof)
        yield build_update(Identity(seed, "saturated"), np.full(len(values), -32768), proof, False)
        identity, count, data = build_update(Identity(seed, "bad-header"), values, proof)
        yield identity, count, data.replace(b'"I16"', b'"F16"')
        for behavior in PROTOCOL_BEHAVIORS + MEAN_BEHAVIORS:
            yield build_update(Identity(seed, behavior), self._random.permutation(noise), proof)

    def _generate_proven_cheats(self, values, previous_updates, model_difference):
        spec, random, adapter = self._spec, self._random, self._adapter
        build_update, batch_size = self._build_proven_update, spec["training_batch_size"]
        # Disclosed batches predict the next one better than the training data does.
        tokens = np.concatenate(self.disclosed_batches or [self._training_tokens])
        for behavior, poison in cheaters.generate_poison(
            spec, self._model, self._opening, adapter, tokens, values, random
        ):
            yield build_update(behavior, poison, 2 * batch_size)

        # A short shard makes a proof cheap, and lowers the smallest paid score.
        noise = cheaters.generate_noise(spec, np.linalg.norm(values), random)
        for index, (behavior, noise_values) in enumerate(noise):
            yield build_update(behavior, noise_values, batch_size, index)
        yield build_update("permuted", random.permutation(values), batch_size)
        for copy in cheaters.generate_copies(values, previous_updates, model_difference, random):
            yield build_update(*copy, batch_size)
        for copy in cheaters.generate_disguised_copies(
            spec, values, previous_updates, adapter, random
        ):
            yield build_update(*copy, 2 * batch_size)
        identity = Identity(self._seed, "half-proven-copy")
        proof = self._train_update(identity, self._get_shard(identity)[:batch_size])[1]
        mask = random.random(len(values)) < 0.6
        yield self._build_update(identity, 1.5 * values * mask, np.concatenate([proof, ~proof]))

        shard = self._get_shard(identity)[: 4 * batch_size]
        for behavior, tokens in [
            ("constant-text", np.full_like(shard, random.integers(1, 32))),
            ("shuffled-text", random.permuted(shard, axis=1)),
        ]:
            yield build_update(behavior, 2 * self._train_update(identity, tokens)[0], batch_size)
