"""Destroys all coordinators and the operator's directory of a busy pool, and restores it.

Storage nodes, the validator and the workers have their own directories, and are never restarted.
"""

import asyncio
import contextlib
import itertools
import random
import shutil

from nacl.signing import SigningKey

from hearthline.local.pool import LocalPool
from hearthline.model.standard_library import list_pool_files
from hearthline.operations.add_data import add_data, withdraw_data
from hearthline.operations.administration import apply_assignments
from hearthline.operations.connection import connect_operator
from hearthline.operations.settlement import settle_vested_rewards
from hearthline.operations.storage_tokens import write_storage_files
from hearthline.pool.directory import PoolDirectory
from hearthline.pool.held_out import read_held_out_tokens
from hearthline.pool.keys import load_key
from hearthline.protocol import entries
from hearthline.protocol.arithmetic.tensors import decode_tokens
from hearthline.protocol.crypto import get_public_key, sign_message
from hearthline.protocol.errors import ErrorCode, RefusedError
from hearthline.protocol.messages import LeaveRequest, PayoutAddress
from hearthline.protocol.records import Phase
from hearthline.protocol.scoring.measurements import ScoringConfig
from tests.support.acknowledgements import Acknowledgements
from tests.support.corpus import generate_texts, write_json_lines
from tests.support.operations import invoke_json
from tests.support.pools import build_test_parameters, create_tiny_pool

PARAMETERS = build_test_parameters(
    commit_window_ms=1500,
    reveal_window_ms=700,
    stake_delay_rounds=10**6,  # the deposited keys run no validator
    plateau_rounds=0,
    scoring=ScoringConfig(gradient_batch_count=1),
)
MOMENTS = ("random", "commit", "score", "final", "settlement", "data", "start")


class TotalLossRun:
    """One pool, whose operator gets a new directory with each restore."""

    def __init__(self, path, seed, stack):
        self.path, self.seed, self.rng, self.stack = path, seed, random.Random(seed), stack
        self.history, self.moments, self.loss_count = Acknowledgements(), [], 0
        self.pool = pool = create_tiny_pool(
            path / "pool-0",
            coordinator_count=self.rng.choice([1, 3]),
            storage_count=self.rng.choice([1, 3]),
            parameters=PARAMETERS,
            validator_count=1,
            data=list_pool_files()[:60],
            model_options={"shard_sequence_count": 16},
        )
        shutil.copy(pool.path / "secret", path / "secret")
        for node in pool.config.storage:
            write_storage_files(pool, node.name, path / "others")
        shutil.copytree(pool.path / "nodes", path / "others" / "nodes")
        self.keys = [load_key(item) for item in sorted(path.glob("others/nodes/*/key"))]
        self.counter, self.data_paths, self.moment_event = itertools.count(1), [], asyncio.Event()

    async def run_losses(self, loss_count):
        others = self.stack.enter_context(LocalPool(PoolDirectory(self.path / "others")))
        others.preload_torch()
        for node in self.pool.config.storage:
            others.start_storage(node.name)
        others.start_validator("validator-0")
        for name in self.pool.list_node_names("reference")[:2]:
            others.start_worker(name)
        for index in range(loss_count + 1):
            is_last = index == loss_count
            self.moments.append(
                None if is_last else self.rng.choice(MOMENTS if index else MOMENTS[:-1])
            )
            with LocalPool(self.pool, self.path / f"logs-{index}") as coordinators:
                for node in self.pool.config.coordinators:
                    coordinators.start_coordinator(node.name)
                await self._run_until_loss(coordinators, needs_training=not index)
            others.check_exit_codes()
            if not is_last:
                await self._restore_pool(index + 1)
        self._check_held_out_rows()

    async def _run_until_loss(self, coordinators, needs_training):
        moment, history = self.moments[-1], self.history
        if moment == "start":  # twice in a row, before the restored pool has done much
            await asyncio.sleep(self.rng.uniform(0, 4))
            self._kill_coordinators(coordinators)
            return
        async with connect_operator(self.pool, 240) as connection, asyncio.TaskGroup() as group:
            client = connection.coordinator
            await history.check_pool(client)
            tasks = [group.create_task(history.watch_rounds(client))]
            if needs_training or moment is None:
                await history.wait_for_trained_round(max([0, *history.openings]))
            if moment is None:
                await self._finish_history(connection)
            else:
                self.moment_event.clear()
                for step in (self._set_address, self._change_pool, self._settle, self._change_data):
                    tasks.append(group.create_task(self._repeat_step(step, connection)))
                await self._wait_for_moment(client, tasks[1:])
            coordinators.check_exit_codes()
            self._kill_coordinators(coordinators)
            await asyncio.sleep(0.05)  # responses that were already sent count too
            for task in tasks:
                task.cancel()

    async def _wait_for_moment(self, client, command_tasks):
        await asyncio.sleep(self.rng.uniform(1, 6))
        moment = self.moments[-1]
        if moment in ("settlement", "data"):
            self.moment_event.clear()
            await self.moment_event.wait()
            await asyncio.sleep(self.rng.uniform(0, 0.15 if moment == "settlement" else 1))
        elif moment == "final":  # without commands, each of which would archive the round at once
            for task in command_tasks:
                task.cancel()
            number = (await client.get_status()).round_number + 1
            self.history.add_header(await client.get_header(number, wait=True))
            await asyncio.sleep(max(0, self.rng.uniform(-0.8, 0.8)))
        elif moment != "random":
            status = await client.get_status()
            number = status.round_number
            expected_phases = (Phase.REVEAL, Phase.SCORE) if moment == "score" else (Phase.COMMIT,)
            while status.round_number == number or status.phase not in expected_phases:
                status = await client.get_status(status.version)
            await asyncio.sleep(self.rng.uniform(0, 0.8))

    def _kill_coordinators(self, coordinators):
        for name in coordinators.names:
            coordinators.pause_node(name)  # all at once
        self.loss_count += 1
        for name in coordinators.names:
            coordinators.kill_node(name)

    async def _restore_pool(self, index):
        url, path = self.rng.choice(self.pool.config.storage).url, self.path / f"pool-{index}"
        shutil.rmtree(self.pool.path, ignore_errors=True)  # a cancelled add-data may still write
        command = ("pool", "restore", path, url, "--secret", self.path / "secret")
        self.history.check_restore(await asyncio.to_thread(invoke_json, *command))
        self.pool = PoolDirectory(path)

    async def _repeat_step(self, step, connection):
        rng, loss_count = random.Random(self.rng.random()), self.loss_count
        try:
            while True:
                await asyncio.sleep(rng.uniform(0, 1))
                await step(connection, rng)
        except (
            RefusedError
        ) as error:  # an upload does not retry, so it fails before it is cancelled
            if error.code is not ErrorCode.UNAVAILABLE or loss_count == self.loss_count:
                raise

    async def _set_address(self, connection, rng):
        key, number = rng.choice(self.keys), next(self.counter)
        address = PayoutAddress(f"address-{number}", number)
        await connection.coordinator.submit_payout_address(
            sign_message(key, self.pool.pool_id, address)
        )
        self.history.addresses[get_public_key(key)] = address

    async def _change_pool(self, connection, rng):
        history, client = self.history, connection.coordinator
        parameters = await client.get_parameters()
        if rng.random() < 0.5:
            reward = parameters.round_reward + 1
            await apply_assignments(connection, self.pool, [f"round_reward={reward}"])
            history.round_reward = reward
            return
        signing_key = SigningKey(rng.randbytes(32))
        key, amount = get_public_key(signing_key), parameters.minimum_stake + rng.randrange(100)
        await connection.append_entry(entries.RegisterValidator(key, amount, key))
        history.deposits[key] = amount
        if rng.random() < 0.5:
            await connection.append_entry(entries.RetireValidator(key))
        else:
            request = LeaveRequest((await client.get_status()).round_number)
            await client.submit_leave(sign_message(signing_key, self.pool.pool_id, request))
        history.retired_keys.add(key)

    async def _settle(self, connection, rng):
        history = await connection.coordinator.get_settlement_history()
        if self.moments[-1] == "settlement" and history.payable_amount:
            self.moment_event.set()
        await settle_vested_rewards(connection, self.pool, 0, None, self.history.add_settlement)

    async def _change_data(self, connection, rng):
        """Each addition repeats all earlier files, so an interrupted one returns in a new group."""
        if self.moments[-1] == "data":
            self.moment_event.set()
        segments = await connection.coordinator.get_segments()
        if len(segments) > 1 and not segments[-1].is_withdrawn and rng.random() < 0.3:
            await withdraw_data(connection, self.pool, len(segments) - 1)
            self.history.withdrawn_digests.add(segments[-1].held_out_digest)
            return
        texts = generate_texts(1500, seed=(index := next(self.counter)))
        records = [{"text": text[:62] + "."} for text in texts]  # one sequence each
        self.data_paths.append(write_json_lines(self.path / f"data/{index}.jsonl", records))
        result = await add_data(connection, self.pool, self.data_paths, {})
        self.history.segment_digests += [item.held_out_digest for item in result.segments]

    async def _finish_history(self, connection):
        """The restored directory must serve every command, and the whole history must verify."""
        for step in (self._change_data, self._set_address, self._settle, self._settle):
            await step(connection, self.rng)
        await self.history.check_pool(connection.coordinator)
        self.segments = await connection.coordinator.get_segments()
        url = ",".join(self.pool.config.coordinator_urls)
        await asyncio.to_thread(invoke_json, "verify", url, "--first-round=1", "--records-only")

    def _check_held_out_rows(self):
        """No added sequence is both held out and public."""
        spec, public_rows, held_out_rows = self.pool.genesis.model, set(), set()
        shape = (spec.batch_sequence_count, spec.sequence_length)
        for segment in self.segments[1:]:
            data = (self.pool.public_directory / segment.training.digest).read_bytes()
            rows = decode_tokens(segment.training_sequence_count, spec.sequence_length, data)
            public_rows.update(row.tobytes() for row in rows)
            path = self.pool.held_out_directory / segment.held_out_digest
            if not segment.is_withdrawn:
                batches = read_held_out_tokens(path, segment.held_out_batch_count, shape)
                held_out_rows.update(row.tobytes() for batch in batches for row in batch)
        assert not public_rows & held_out_rows, "held-out text is public"


async def run_total_losses(path, seed, loss_count=3):
    """Run and check the history of `seed` in the directory `path`, and return the run."""
    with contextlib.ExitStack() as stack:
        run = await asyncio.to_thread(TotalLossRun, path, seed, stack)
        async with asyncio.timeout(900):
            await run.run_losses(loss_count)
    return run
