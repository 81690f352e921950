"""One round of a LivePool in which a test sends every worker message itself."""

import numpy as np

from hearthline.client.assets import AssetCache
from hearthline.model.network import Network
from hearthline.model.training import train_update
from hearthline.protocol.arithmetic.tensors import encode_update
from hearthline.protocol.crypto import derive_seed
from hearthline.protocol.errors import RefusedError
from hearthline.protocol.sampling import compute_shard
from hearthline.worker.submission import derive_shard_nonce, sign_submission
from tests.support.live_pool import derive_key, derive_public_key


class ScriptedRound:
    """Workers are identified by name. They train before the round opens, so load cannot delay them.

    `refusals` holds the refusal of each labeled request, or None if the request was accepted.
    """

    def __init__(self, live_pool, connection):
        self.connection = connection
        self.pool = live_pool.pool
        self.spec = connection.genesis.model
        self.files = {}
        self.messages = {}
        self.refusals = {}
        self._live_pool = live_pool

    async def prepare_training(self):
        status = await self.connection.get_status()
        assets = AssetCache(self.connection.storage, self.pool.genesis, self.pool.public_directory)
        self.number = status.round_number + 1
        self.shard_seed = derive_seed(self.pool.secret, "shard", self.number)
        self.adapter = await assets.fetch_adapter(status.model)
        self.training_set = await assets.fetch_training_set([self.pool.genesis.data])
        self.base_directory = await assets.fetch_base_directory()
        self.network = Network(self.spec, self.base_directory)
        self.max_norm = self.pool.genesis.reference.max_update_norm
        return self

    def derive_nonce(self, name):
        return derive_shard_nonce(derive_key(name), self.pool.pool_id, self.shard_seed)

    def get_shard(self, name, shard_nonce=None):
        nonce = self.derive_nonce(name) if shard_nonce is None else shard_nonce
        counts = (self.spec.shard_sequence_count, self.training_set.sequence_count)
        indexes = compute_shard(self.shard_seed, derive_public_key(name), nonce, *counts)
        return self.training_set.get_sequences(indexes)

    def train_update(self, name, sequence_count=None, shard_nonce=None):
        shard, key = self.get_shard(name, shard_nonce)[:sequence_count], derive_public_key(name)
        return train_update(self.network, self.adapter, shard, self.shard_seed, key, self.max_norm)

    def add_worker(self, name, values=None):
        """Give `name` an update file with its own valid proof, and return the file's values."""
        trained_values, proof = self.train_update(name)
        values = trained_values if values is None else values.astype(np.int16)
        self.files[name] = encode_update(self.spec, values, proof)
        return values

    async def open_round(self):
        self.opening = await self._live_pool.open_round()
        self.messages = {name: self.sign_file(name, data) for name, data in self.files.items()}

    def sign_file(self, name, data):
        arguments = (self.pool.pool_id, self.opening, data, self.spec.shard_sequence_count)
        return sign_submission(
            derive_key(name), *arguments, shard_nonce=self.derive_nonce(name), salt="5a" * 32
        )

    async def send_request(self, label, request):
        try:
            await request
        except RefusedError as error:
            self.refusals[label] = error.refusal
        self.refusals.setdefault(label, None)

    async def send_commit(self, name, message=None):
        message = message or self.messages[name].commit
        await self.send_request(name, self.connection.coordinator.submit_commit(message))

    async def send_reveal(self, name, message=None, data=None):
        message, data = message or self.messages[name].reveal, data or self.files[name]
        await self.send_request(name, self.connection.storage.upload_reveal(message, data))

    async def wait_for_record(self):
        await self.connection.coordinator.get_header(self.number, wait=True)
        self.record = await self.connection.coordinator.get_record(self.number)

    def get_result(self, name):
        results = {result.commit.key: result for result in self.record.body.updates}
        return results.get(derive_public_key(name))
