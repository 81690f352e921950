"""The synthetic reveals of `benchmarks.validator_burst`, and the server of their blobs."""

import asyncio
import contextlib
import ssl
from typing import NamedTuple

import msgspec
import numpy as np
from aiohttp import web
from blake3 import blake3
from msgspec.structs import replace

from devtools.faults.namespaces import enter_namespace
from devtools.simulation import world
from hearthline.client.storage_transport import split_buffer
from hearthline.client.warmup import WARMUP_PATH
from hearthline.local.event_loop import create_server_loop
from hearthline.local.signals import run_until_signal
from hearthline.protocol.arithmetic.preview_codec import derive_measured_file
from hearthline.protocol.arithmetic.previews import choose_preview_format
from hearthline.protocol.arithmetic.tensors import encode_mean, encode_update
from hearthline.protocol.committees import tasks
from hearthline.protocol.crypto import hash_tagged
from hearthline.protocol.entries import Batch, SetStorageNodes
from hearthline.protocol.genesis import BlobRef, StorageNode
from hearthline.protocol.machine import StateMachine
from hearthline.protocol.parameters import Parameters
from hearthline.protocol.scoring.rules import compute_rules, compute_vetted_quota
from hearthline.protocol.shards import Shard

SEED = "0" * 64
SHARD = Shard(SEED, SEED, 16)
VETTED_SHARE = 0.8  # of the keys; only their updates are summed
RELIABLE_SHARE = 0.8  # of the validators; only they sum updates
VARIANT_OFFSET = 2**14  # of the two bytes in which the blobs of one kind differ


class Reveal(NamedTuple):
    lead_s: float  # from the start of the upload to the deadline
    update: tasks.UpdateRevealed | None  # if the validator scores it
    sum_input: tasks.SumInput | None  # if the validator sums it


class BurstInputs:
    """Equal in every process that builds it from the same arguments."""

    def __init__(self, options, spec, address):
        self.options, self.spec, self.blob_parts = options, spec, {}
        self.nodes = tuple(
            StorageNode(f"storage-{index}", f"https://{address}:{10_000 + index}")
            for index in range(options.storage_nodes)
        )
        training = replace(Parameters().training, shard_sequence_count=SHARD.sequence_count)
        parameters = Parameters(
            training=training, committee_size=9, quorum_size=5, max_workers=options.workers
        )
        genesis = world.build_genesis(options.validators, parameters, spec=spec)
        machine = StateMachine(world.encode_genesis(genesis), world.SECRET)
        machine.apply_batch(Batch(0, [SetStorageNodes(world.STORAGE_NODES)]))
        self.opening = machine.get_opening()
        quota = compute_vetted_quota(spec, parameters, options.validators)
        screened_count = min(options.workers, round(options.workers * (1 - VETTED_SHARE)) + quota)
        unscreened_count = options.workers - screened_count
        self.rules = compute_rules(spec, self.opening, screened_count, unscreened_count)

        values = np.random.default_rng(0).integers(-100, 100, spec.value_count, np.int16)
        row_gains = np.arange(SHARD.sequence_count, dtype=np.int32)
        self.gradient = self._add_blob(encode_mean(values))
        self._declarations = self._add_blob(row_gains.tobytes())
        seat_share = parameters.committee_size / options.validators
        update, self._measured_blobs = encode_update(spec, values, row_gains), []
        for is_screened, count in (True, screened_count), (False, unscreened_count):
            preview_format = choose_preview_format(
                parameters, spec.value_count, is_screened=is_screened
            )
            data = derive_measured_file(SEED, preview_format, spec, SHARD.sequence_count, update)
            blobs = self._add_variants(data, round(count * seat_share))
            self._measured_blobs += [(blob, is_screened, data is not update) for blob in blobs]
        summed_count = options.workers * VETTED_SHARE / options.validators / RELIABLE_SHARE
        self._summed_blobs = self._add_variants(update, round(summed_count))

    def draw_reveals(self, seed, burst_s):
        """Return a round's reveals in order; 70% start in the last `burst_s`, at a rising rate."""
        rng, count = np.random.default_rng(seed), self.options.workers
        early_s = rng.uniform(burst_s, burst_s + self.options.early_s, count * 3 // 10)
        late_s = rng.triangular(1, 1, burst_s, count - len(early_s))
        scored, summed = (rng.permutation(count).tolist() for _ in range(2))
        updates = {
            index: tasks.UpdateRevealed(
                index,
                SHARD,
                blob,
                hash_tagged("check-seed", seed, index),
                blob if is_preview else None,
                is_screened,
            )
            for index, (blob, is_screened, is_preview) in zip(
                scored, self._measured_blobs, strict=False
            )
        }
        terms = {
            index: tasks.SumInput(blob, 0, self.spec.value_count, 500, SHARD.sequence_count)
            for index, blob in zip(summed, self._summed_blobs, strict=False)
        }
        return [
            Reveal(lead_s, updates.get(index), terms.get(index))
            for index, lead_s in enumerate(sorted([*early_s, *late_s], reverse=True))
        ]

    def list_commits(self, reveals):
        updates = (reveal.update for reveal in reveals if reveal.update)
        seeds = (update.check_seed for update in updates if update.is_screened)
        return tuple(tasks.AssignedCommit(SHARD, self._declarations, seed) for seed in seeds)

    def _add_variants(self, data, count):
        head, tail = data[:VARIANT_OFFSET], memoryview(data)[VARIANT_OFFSET + 2 :]
        return [self._add_blob(head, len(self.blob_parts).to_bytes(2), tail) for _ in range(count)]

    def _add_blob(self, *parts):
        hasher = blake3()
        for part in parts:
            hasher.update(part)
        self.blob_parts[hasher.hexdigest()] = parts
        first_index = 3 * (len(self.blob_parts) % (len(self.nodes) // 3))
        holders = (node.name for node in self.nodes[first_index : first_index + 3])
        return BlobRef(hasher.hexdigest(), sum(map(len, parts)), tuple(holders))


def serve_blobs(options, spec, address, namespace_path, credentials):
    """Serve the blobs on the ports of all storage nodes, and discard uploaded sums."""
    with namespace_path.open() as namespace:
        enter_namespace(namespace.fileno())
    inputs = BurstInputs(options, spec, address)

    async def send_blob(request):
        parts, response = inputs.blob_parts[request.match_info["digest"]], web.StreamResponse()
        response.content_length = sum(map(len, parts))
        await response.prepare(request)
        with contextlib.suppress(ConnectionError):  # the validator has exited
            for part in parts:
                async for chunk in split_buffer(part):
                    await response.write(chunk)
        return response

    async def send_blobs(request):
        parts = (part for digest in await request.json() for part in inputs.blob_parts[digest])
        return web.Response(body=b"".join(parts))

    async def discard_body(request):
        async for _ in request.content.iter_any():
            pass
        return web.Response(body=msgspec.json.encode(inputs.gradient))

    async def run_server():
        application = web.Application()
        application.router.add_get("/v1/blobs/{digest}", send_blob)
        application.router.add_post("/v1/blobs", send_blobs)
        application.router.add_get(WARMUP_PATH, discard_body)
        application.router.add_put("/v1/sums", discard_body)
        context = ssl.create_default_context(ssl.Purpose.CLIENT_AUTH)
        context.load_cert_chain(credentials.certificate_file, credentials.key_file)
        await (runner := web.AppRunner(application, handler_cancellation=True)).setup()
        for index in range(options.storage_nodes):
            await web.TCPSite(runner, address, 10_000 + index, ssl_context=context).start()
        await asyncio.Event().wait()

    run_until_signal(run_server(), create_server_loop)
