"""One round of a LivePool in which a test sends every worker message itself."""

import asyncio

import msgspec
import numpy as np

from hearthline.client.assets import AssetCache
from hearthline.client.reservations import reserve_slot
from hearthline.model.network import Network
from hearthline.model.training import Trainer
from hearthline.model.updates import build_update_file
from hearthline.protocol.crypto import derive_seed
from hearthline.protocol.errors import RefusedError
from hearthline.protocol.pool_state import build_initial_state
from hearthline.protocol.rounds.round import build_opening
from hearthline.protocol.scoring.reference import compute_next_reference
from hearthline.protocol.shards import Shard, compute_shard_indexes, derive_shard_seed
from hearthline.protocol.training.schedule import advance_schedule
from hearthline.worker.submission import sign_submission
from tests.support.live_pool import derive_key, derive_public_key


class ScriptedRound:
    """Workers are identified by name. They train before the round opens, so load cannot delay them.

    `refusals` holds the refusal of each labeled request, or None if the request was accepted.
    """

    def __init__(self, live_pool, connection):
        self.connection = connection
        self.pool = live_pool.pool
        self.spec = self.pool.genesis.model
        self.files = {}
        self.messages = {}
        self.refusals = {}
        self._live_pool = live_pool

    async def prepare_training(self):
        status = await self.connection.coordinator.get_status()
        assets = AssetCache(
            self.connection.storage, self.pool.first_job, self.pool.public_directory
        )
        self.number = status.round_number + 1
        self.round_seed = derive_seed(self.pool.secret, "round", self.number)
        self.opening = await self.predict_opening()
        self.adapter = await assets.fetch_adapter(status.model)
        self.training_set = await assets.fetch_training_set([self.pool.genesis.data])
        self.base_directory = await assets.fetch_base_directory()
        self.network = Network(self.spec, self.base_directory)
        self.max_norm = self.opening.reference.max_update_norm
        read_rows = self.training_set.get_sequences
        self.trainer = Trainer(self.network, self.opening, self.adapter, read_rows)
        return self

    async def predict_opening(self):
        """Return an opening with the next round's seeds, reference and procedure."""
        genesis, coordinator = self.pool.genesis, self.connection.coordinator
        state = build_initial_state(genesis, self.pool.pool_id, genesis.configuration)
        state.parameters = await coordinator.get_parameters()
        if self.number > 1:
            record = await coordinator.get_record(self.number - 1)
            state.reference = compute_next_reference(record.body)
            state.schedule = advance_schedule(record.body.opening, record.header)
        return build_opening(self.spec, state, self.round_seed)

    def derive_shard(self, name):
        key, count = derive_public_key(name), self.opening.procedure.shard_sequence_count
        return Shard(key, derive_shard_seed(self.round_seed, key), count)

    def get_shard_tokens(self, name):
        indexes = compute_shard_indexes(self.derive_shard(name), self.training_set.sequence_count)
        return self.training_set.get_sequences(indexes)

    def train_update(self, name, sequence_count=None):
        return self.trainer.train_shard(self.get_shard_tokens(name)[:sequence_count]).values

    def add_worker(self, name, values=None):
        """Give `name` an update file with true row gains, and return the file's values."""
        values = self.train_update(name) if values is None else values.astype(np.int16)
        self.files[name] = build_update_file(
            self.network, self.adapter, values, self.get_shard_tokens(name)
        )
        return values

    async def open_round(self):
        """Open the round, and reserve a slot for every worker."""
        self.opening = await self._live_pool.open_round()
        self.messages = {name: self.sign_file(name, data) for name, data in self.files.items()}
        await asyncio.gather(*map(self.reserve_slot, self.files))

    async def reserve_slot(self, name):
        client = self.connection.home
        return await reserve_slot(client, derive_key(name), self.pool.pool_id, self.opening)

    def sign_file(self, name, data):
        count = self.opening.procedure.shard_sequence_count
        arguments = (self.pool.pool_id, self.opening, data, count)
        return sign_submission(derive_key(name), *arguments, salt="5a" * 32)

    async def send_request(self, label, request):
        try:
            await request
        except RefusedError as error:
            self.refusals[label] = error.refusal
        self.refusals.setdefault(label, None)

    async def send_commit(self, name, message=None, declarations=None):
        message = message or self.messages[name].commit
        declarations = declarations or getattr(self.messages.get(name), "declarations", b"")
        request = msgspec.to_builtins(message) | {"declarations": declarations}
        await self.send_request(name, self.connection.home.submit_commit(request))

    async def send_reveal(self, name, message=None, data=None):
        message, data = message or self.messages[name].reveal, data or self.files[name]
        await self.send_request(name, self.connection.storage.upload_reveal(message, data))

    async def wait_for_record(self):
        await self.connection.coordinator.get_header(self.number, wait=True)
        self.record = await self.connection.coordinator.get_record(self.number)

    def get_result(self, name):
        results = {result.commit.key: result for result in self.record.body.updates}
        return results.get(derive_public_key(name))
