"""Write tests/fixtures/history-0.1.0.tar.xz with the unchanged code of release 0.1.0.

In a checkout of that release, run `PYTHONPATH=src:. python THIS_FILE OUTPUT`. The coordinator and
the storage node are real processes. Workers and validators are scripted, so that measurements lie
on both sides of every limit.
"""

import asyncio
import contextlib
import random
import shutil
import sys
import tarfile
import tempfile
from pathlib import Path

import msgspec
import numpy as np
from msgspec.structs import replace

from hearthline.local.pool import LocalPool
from hearthline.model.corpus_files import CorpusOptions
from hearthline.model.presets import PRESETS
from hearthline.operations.recovery import abandon_round
from hearthline.pool.keys import load_key
from hearthline.protocol import entries, tasks, tensors
from hearthline.protocol.credit import judge_update
from hearthline.protocol.crypto import compute_digest, get_public_key, sign_message
from hearthline.protocol.errors import RefusedError
from hearthline.protocol.merge import compute_weighted_sum
from hearthline.protocol.messages import Report, SumClaim, encode_rows
from hearthline.protocol.records import Phase
from hearthline.protocol.scoring import Measurement, ZeroReason
from hearthline.worker.submission import sign_submission
from tests.support.operations import call_pool, invoke_command, invoke_json
from tests.support.pools import build_test_parameters, create_tiny_pool
from tests.support.synthetic_pool import derive_key, wait_for_status

UNMEASURED = (ZeroReason.NOT_REVEALED, ZeroReason.DUPLICATE, ZeroReason.ROUND_ABANDONED)
LIMITS = [(reason, side) for reason in ZeroReason if reason not in UNMEASURED for side in (0, 1)]
ALL_CASES = ["paid"] * 3 + 2 * LIMITS + ["capped", "short", "duplicate", "unrevealed"]
RANDOM = random.Random(0)


def draw_measurement(rules, sequence_count, reason):
    while True:
        gain = RANDOM.randrange(rules.max_gain // RANDOM.choice([1, 4, 16]))
        measurement = Measurement(
            norm=RANDOM.randrange(-rules.max_update_norm // 9, rules.max_update_norm * 10 // 9),
            score=int(RANDOM.uniform(0.5, 1) * gain * rules.beta / 1e6),
            gain=gain,
            z=RANDOM.randrange(4 * 10**6, 11 * 10**6),
            divergence=RANDOM.randrange(rules.divergence_ceiling // RANDOM.choice([1, 8, 200])),
            agreement=RANDOM.randrange(rules.min_agreement * 9 // 10, 10**6),
        )
        if judge_update(rules, measurement, sequence_count, False)[1] is reason:
            return measurement


def find_limit(rules, sequence_count, reason):
    """Return a paid measurement and one with `reason`, which differ by at most 1 per field."""
    while True:
        pair = [draw_measurement(rules, sequence_count, item) for item in (None, reason)]
        for _ in range(64):
            middle = Measurement(*((a + b) // 2 for a, b in zip(*pair, strict=True)))
            pair[judge_update(rules, middle, sequence_count, False)[1] is not None] = middle
        if judge_update(rules, pair[1], sequence_count, False)[1] is reason:
            return pair


def build_measurement(opening, rules, case, sequence_count):
    if isinstance(case, tuple):
        return find_limit(rules, sequence_count, case[0])[case[1]]
    reference, factor = opening.reference, 3.5 if case == "capped" else RANDOM.uniform(0.8, 1.1)
    score, gain = int(factor * reference.score), int(factor * reference.gain)
    norm = rules.max_update_norm * 3 // 4
    return Measurement(norm, score, gain, 10**7, reference.divergence, 990_000)


class ScriptedPool:
    def __init__(self, pool, nodes):
        self.pool, self.nodes, self.spec = pool, nodes, pool.genesis.model
        self.validators, self.workers = (
            [load_key(pool.get_node_directory(name) / "key") for name in pool.list_node_names(role)]
            for role in ("validator", "reference")
        )
        self.workers += [derive_key("worker", index) for index in range(len(ALL_CASES))]

    def run_round(self, cases=("paid",) * 5, **options):
        return call_pool(self.pool, lambda connection: self._run(connection, cases, **options))

    def _sign_updates(self, opening, cases):
        for index, (key, case) in enumerate(zip(self.workers, cases, strict=False)):
            rng = np.random.default_rng([opening.round_number, index * (case != "duplicate")])
            values = np.zeros(self.spec.value_count, np.int16)
            values[rng.choice(len(values), 64)] = rng.choice([-100, 100], 64)
            is_short = case == "short" or len(LIMITS) + 3 <= index < 2 * len(LIMITS) + 3
            count = self.spec.shard_sequence_count // (4 if is_short else 1)
            proof = np.zeros((count, self.spec.sequence_length), np.uint8)
            data = tensors.encode_update(self.spec, values, proof)
            options = {"shard_nonce": index, "salt": f"{index:064x}"}
            yield sign_submission(key, self.pool.pool_id, opening, data, count, **options), data

    async def _run(self, connection, cases, errors=(), has_outage=False, ending="final"):
        client = connection.coordinator
        previous = (await client.get_status()).round_number
        await connection.append_entry(entries.SetPaused(False))
        status = await wait_for_status(client, lambda item: item.round_number > previous)
        await connection.append_entry(entries.SetPaused(True))
        number = status.round_number
        opening = await client.get_opening(number)
        updates = list(self._sign_updates(opening, cases))
        for messages, _ in updates:
            await client.submit_commit(messages.commit)
        if has_outage:
            self.nodes.pause("coordinator-0")
            await asyncio.sleep(2)
            self.nodes.resume("coordinator-0")
        await wait_for_status(client, lambda item: item.phase is not Phase.COMMIT)
        for case, (messages, data) in zip(cases, updates, strict=True):
            if case != "unrevealed":
                await connection.storage.upload_reveal(messages.reveal, data)
        if ending == "open":
            return None
        if ending == "abandoned":
            while not (await client.get_status()).is_overdue:
                await asyncio.sleep(0.5)
            return (await abandon_round(connection, number)).header
        rules = (await client.get_challenge(number)).rules
        rows = [
            build_measurement(opening, rules, case, messages.commit.body.sequence_count)
            for case, (messages, _) in zip(cases, updates, strict=True)
        ]
        async with asyncio.TaskGroup() as group:
            for index, key in enumerate(self.validators):
                error = dict(errors).get(index, 0) * rules.tolerance.score
                own_rows = [row._replace(score=row.score + error) for row in rows]
                group.create_task(self._validate(connection, key, number, own_rows))
        return await client.get_header(number, wait=True)

    async def _validate(self, connection, key, number, rows):
        cursor, public_key = 0, get_public_key(key)
        client = connection.coordinator
        while not (feed := await client.get_feed(number, public_key, cursor)).is_finished:
            cursor += len(feed.events)
            for event in feed.events:
                if isinstance(event, tasks.Task):
                    with contextlib.suppress(RefusedError):
                        await self._answer_task(connection, key, number, rows, event)

    async def _answer_task(self, connection, key, number, rows, task):
        spec, pool_id = self.spec, self.pool.pool_id
        if isinstance(task, tasks.SumTask):
            blobs = [await connection.storage.fetch_blob(blob) for blob in task.inputs]
            if task.level:
                inputs = [tensors.decode_sum(spec, data) for data in blobs]
            else:
                pairs = zip(task.sequence_counts, blobs, strict=True)
                inputs = [tensors.decode_update(spec, *pair)[0] for pair in pairs]
            terms = list(zip(inputs, task.weights, strict=True))
            data = tensors.encode_sum(compute_weighted_sum(spec.value_count, terms))
            claim = SumClaim(number, task.task_id, compute_digest(data), len(data), task.divisor)
            return await connection.storage.upload_sum(sign_message(key, pool_id, claim), data)
        if isinstance(task, tasks.ScoreTask):
            rows = [rows[index] for index in task.update_indexes]
        else:
            rows = [(2 * 10**9 - 10**6 * number - 1000 * getattr(task, "step", 0),)]
        report = Report(number, task.task_id, encode_rows(rows), 4096)
        return await connection.coordinator.submit_report(sign_message(key, pool_id, report))

    def set_address(self, name, address):
        directory = self.pool.get_node_directory(name)
        invoke_json("payout-address", self.nodes.urls[0], address, "--directory", directory)

    def write_expectations(self, path):
        async def read_state(connection):
            client = connection.coordinator
            keys = map(get_public_key, [*self.workers, *self.validators])
            return {
                "pool_id": self.pool.pool_id,
                "status": await client.get_status(),
                "parameters": await client.get_parameters(),
                "stakes": await client.get_stakes(),
                "accounts": [await client.get_account(key) for key in keys],
            }

        path.write_bytes(msgspec.json.encode(call_pool(self.pool, read_state)))

    def write_records(self, path):
        async def read_records(connection):
            headers = await connection.coordinator.get_headers(1, 100)
            return [await connection.coordinator.get_record(item.round_number) for item in headers]

        path.write_bytes(msgspec.json.Encoder().encode_lines(call_pool(self.pool, read_records)))

    def write_settlements(self, directory, first_round, last_round):
        for suffix in ("json", "csv"):
            options = [f"--first-round={first_round}", f"--last-round={last_round}"]
            path = directory / f"settlement-{first_round}-{last_round}.{suffix}"
            invoke_command("settlement", self.nodes.urls[0], *options, "--output", path)


def write_history(root, scratch):
    pool = create_tiny_pool(
        root / "pool",
        validator_count=7,
        parameters=build_test_parameters(commit_window_ms=3000, reveal_window_ms=4000),
        data=sorted(Path("src/hearthline").glob("[cp]*/*.py")),
        model_options=replace(PRESETS["tiny"], rank=4, alpha=4, batch_sequence_count=16),
        corpus_options=CorpusOptions(held_out_percent=50),
    )
    with LocalPool(pool, scratch / "logs") as nodes:
        nodes.start_servers()
        script = ScriptedPool(pool, nodes)
        call_pool(pool, lambda connection: connection.append_entry(entries.SetPaused(True)))
        invoke_json("pool", "pause", pool.path, "--wait")  # round 1 has no commits
        script.set_address("reference-0", "revoked-address")
        script.run_round(ALL_CASES, errors={6: 40, 5: 3})  # a slash, and a suspension without one
        script.run_round(has_outage=True)
        script.run_round(ending="abandoned")
        last_round = script.run_round().round_number
        script.write_settlements(root, 1, last_round)
        invoke_json("pool", "backup", pool.path, scratch / "backup")
        script.run_round()  # the restore loses it
        for name in nodes.names:
            nodes.stop(name)
        shutil.rmtree(pool.get_node_directory("coordinator-0"))
        invoke_json("pool", "restore", pool.path, scratch / "backup", "--last-opened-round=6")
        for name in nodes.names:
            nodes.restart(name)
        script.run_round()
        script.set_address("reference-1", "=address-1")
        invoke_json("pool", "add-data", pool.path, *Path("src/hearthline/storage").glob("*.py"))
        assignments = ["scoring.mode=exact", "scoring.min_z=6", "round_reward=777000000"]
        invoke_json("pool", "set", pool.path, *assignments)
        script.write_settlements(root, last_round + 1, script.run_round(ALL_CASES).round_number)

        # These entries follow the last checkpoint.
        script.set_address("validator-0", "address-in-tail")
        invoke_json("pool", "set", pool.path, "scoring.mode=bounded", "slash_percent=40")
        invoke_json("pool", "register-validator", pool.path, "1" * 64, "--amount=5")
        invoke_json("pool", "retire-validator", pool.path, get_public_key(script.validators[5]))
        invoke_json("leave", nodes.urls[0], "--directory", pool.get_node_directory("validator-4"))
        invoke_json("pool", "backup", pool.path, scratch / "flush")  # waits for the database
        script.write_expectations(root / "pool.json")
        script.write_records(root / "records.jsonl")
        for name in nodes.names:
            nodes.stop(name)
        shutil.copytree(pool.path / "nodes", scratch / "nodes")

        for name in nodes.names:
            nodes.restart(name)
        script.run_round(ending="open")
        script.set_address("reference-2", "address-in-open-round")
        invoke_json("pool", "register-validator", pool.path, "2" * 64, "--amount=6")
        invoke_json("pool", "backup", pool.path, root / "mid-round-backup")
        script.write_expectations(root / "mid-round-backup.json")
        nodes.kill("coordinator-0")
    shutil.move(pool.get_node_directory("coordinator-0"), root / "mid-round-coordinator")
    shutil.rmtree(pool.path / "nodes")
    shutil.move(scratch / "nodes", pool.path / "nodes")
    shutil.rmtree(pool.public_directory / "models", ignore_errors=True)  # symbolic links


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as directory_name:
        write_history(Path(directory_name, "fixture"), Path(directory_name))
        with tarfile.open(sys.argv[1], "w:xz", preset=8) as archive:
            archive.add(Path(directory_name, "fixture"), ".")
