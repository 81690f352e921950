"""Time one real validator's share of a round, behind a limited link with TLS. Run it as root.

The feed is scripted, and one process stands in for all storage nodes, so the validator's link,
processor and disk are the only limits.
"""

import argparse
import asyncio
import functools
import itertools
import multiprocessing
import tempfile
import time
from pathlib import Path
from types import SimpleNamespace

import numpy as np
import psutil
from msgspec.structs import replace

from benchmarks.validator_burst_inputs import SEED, BurstInputs, serve_blobs
from devtools.faults.namespaces import isolate_thread
from devtools.faults.network import VirtualNetwork
from devtools.simulation import world
from hearthline.client.sessions import create_session
from hearthline.client.storage import StorageClient
from hearthline.coordinator.replication.certificates import write_credentials
from hearthline.model.calibration import _build_initial_adapter, _build_spec
from hearthline.model.kernels import set_thread_count
from hearthline.model.memory import keep_freed_memory
from hearthline.model.network import Network, load_base_model
from hearthline.model.presets import PRESETS, get_preset_directory
from hearthline.protocol.committees import tasks
from hearthline.protocol.records import RoundChallenge
from hearthline.validator.auditor import AuditRunner
from hearthline.validator.round import ValidatorRound
from hearthline.validator.threads import ModelThreads

BURST_S = 30
REVEAL_S = 1.3  # from the start of an upload to its event; the last starts 1 s before the deadline
LOG_CYCLE_S = 0.25
STEP_TASK_COUNT = 9


class ScriptedValidatorRound(ValidatorRound):
    """Is its own coordinator and asset cache."""

    def __init__(self, inputs, directory, storage, threads):
        key = inputs.opening.validators[0]
        context = SimpleNamespace(
            pool=SimpleNamespace(pool_id=SEED),
            job=SimpleNamespace(model=inputs.spec),
            signing_key=world.get_signing_key(key),
            directory=directory,
            coordinator=self,
            storage=storage,
            assets=self,
            threads=threads,
        )
        super().__init__(context, AuditRunner(context), inputs.opening)
        self.inputs, self.events, self.answers = inputs, asyncio.Queue(), {}
        self.tokens = np.random.default_rng(0).integers(
            1, 200, (64, inputs.spec.sequence_length), np.int32
        )
        self.is_prepared = asyncio.Event()

    async def request_answer(self, task):
        self.answers[task.task_id] = asyncio.Event()
        self.events.put_nowait(task)
        await self.answers[task.task_id].wait()

    async def answer_task(self, task):
        await super().answer_task(task)
        self.answers[task.task_id].set()

    async def get_feed(self, *_):
        event = await self.events.get()
        return tasks.Feed([event], is_finished=event is None)

    def get_pool_time_ms(self):
        return round(1000 * time.monotonic())

    async def get_status(self):
        return SimpleNamespace(commit_count=self.inputs.options.workers)

    async def get_challenge(self, round_number):
        return RoundChallenge(SEED, self.inputs.rules)

    async def fetch_rows(self, data, indexes):
        return self.tokens[: len(indexes)]

    async def prefetch_segments(self, data):
        """`fetch_rows` needs no file."""

    async def submit_report(self, report):
        """Only the time of a report matters."""

    async def _fetch_model(self):
        return _build_initial_adapter(self.spec, np.random.default_rng(0)), None

    async def _fetch_batch(self, batch_id, score_index):
        return self.tokens

    async def _prepare_burst(self, commits):
        await super()._prepare_burst(commits)
        self.is_prepared.set()


async def run_wave(round_, task_id, reveals, deadline_s):
    """Return the seconds after `deadline_s` at which the wave is reported and summed."""
    for reveal in (item for item in reveals if item.update or item.sum_input):
        await asyncio.sleep(deadline_s - reveal.lead_s + REVEAL_S - time.monotonic())
        if reveal.update:
            round_.events.put_nowait(reveal.update)
        if reveal.sum_input:
            round_.events.put_nowait(tasks.SumInputAnnounced(task_id + 1, reveal.sum_input))
    indexes = tuple(reveal.update.update_index for reveal in reveals if reveal.update)
    await round_.request_answer(tasks.ScoreTask(task_id, indexes))
    reported_s = time.monotonic() - deadline_s
    await asyncio.sleep(LOG_CYCLE_S)
    round_.events.put_nowait(tasks.TaskClosed(task_id))
    terms = tuple(item.sum_input for item in reveals if item.sum_input)
    await round_.request_answer(tasks.SumTask(task_id + 1, terms, 0, round_.spec.value_count, 0, 0))
    round_.events.put_nowait(tasks.TaskClosed(task_id + 1))
    return reported_s, time.monotonic() - deadline_s


def measure_memory(process):
    """Return the proportional set size of `process` and its children."""
    return sum(item.memory_full_info().pss for item in (process, *process.children()))


async def measure_round(round_, seed):
    inputs, context, process = round_.inputs, round_.context, psutil.Process()
    reveals, written_size = inputs.draw_reveals(seed, BURST_S), process.io_counters().write_bytes
    initial_cpu_s = context.threads.cpu_s
    round_.events.put_nowait(tasks.CommitsAssigned(inputs.list_commits(reveals)))
    round_.events.put_nowait(tasks.ScoringStarted(inputs.gradient, (0, 0)))
    await round_.is_prepared.wait()
    deadline_s = time.monotonic() + reveals[0].lead_s
    start = (context.storage.byte_count, time.thread_time(), context.threads.cpu_s)
    early_count = sum(reveal.lead_s > BURST_S for reveal in reveals)
    _, (reported_s, summed_s) = await asyncio.gather(
        run_wave(round_, 0, reveals[:early_count], deadline_s),
        run_wave(round_, 2, reveals[early_count:], deadline_s),
    )
    end = (context.storage.byte_count, time.thread_time(), context.threads.cpu_s)
    read_size, loop_s, cpu_s = np.subtract(end, start)
    written_size = process.io_counters().write_bytes - written_size
    update_count = inputs.options.workers / inputs.options.validators
    print(
        f"reported {reported_s:.1f} s and summed {summed_s:.1f} s after the deadline; "
        f"read {read_size / update_count / inputs.spec.value_count / 2:.2f} sizes per update; "
        f"wrote {written_size / 1e9:.2f} GB; memory {measure_memory(process) / 1e9:.2f} GB; "
        f"CPU {start[2] - initial_cpu_s:.1f} s before the reveals, then {cpu_s:.1f} s with "
        f"{loop_s:.1f} in the loop, {(end[2] - initial_cpu_s) / update_count:.3f} s per update",
        flush=True,
    )
    await measure_steps(round_)
    round_.events.put_nowait(None)


async def measure_steps(round_):
    """Print the median cost of a step task on a quarter of the batch, and on all of it."""
    threads, task_ids = round_.context.threads, itertools.count(4)
    for part_count in (4, 1):
        costs_s = []
        for task_id in itertools.islice(task_ids, STEP_TASK_COUNT):
            start = (time.monotonic(), threads.cpu_s)
            task = tasks.StepTask(task_id, (0, 1), round_.inputs.gradient, task_id, 0, part_count)
            await round_.request_answer(task)
            costs_s.append(np.subtract((time.monotonic(), threads.cpu_s), start))
        duration_ms, cpu_ms = 1000 * np.median(costs_s, axis=0)
        print(f"step task on 1/{part_count}: {duration_ms:.0f} ms, CPU {cpu_ms:.0f} ms", flush=True)


async def measure_rounds(options, spec, address, directory, ca_file):
    inputs = BurstInputs(options, spec, address)
    create_network = functools.partial(Network, spec, get_preset_directory(options.model))
    threads = ModelThreads(create_network(), options.threads, create_network)
    async with create_session(ca_file) as session:
        storage = StorageClient(inputs.nodes, session=session, timeout_s=None)
        for seed in options.seeds:
            round_ = ScriptedValidatorRound(inputs, directory, storage, threads)
            await asyncio.gather(round_.run_until_final(), measure_round(round_, seed))
            del round_
            await threads.release_memory()
            print(f"memory after the round {measure_memory(psutil.Process()) / 1e9:.2f} GB")
    threads.close()


def run_validator(options, *arguments):
    keep_freed_memory()
    set_thread_count(options.threads)
    asyncio.run(measure_rounds(options, *arguments))


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--workers", type=int, default=4000)
    parser.add_argument("--validators", type=int, default=80)
    parser.add_argument("--storage-nodes", type=int, default=68)
    parser.add_argument("--model", choices=PRESETS, default="stand-in")
    parser.add_argument("--rank", type=int, default=1016, help="56 gives 2.2 MB updates")
    parser.add_argument("--threads", type=int, default=3)
    parser.add_argument("--link-mbit-s", type=int, default=1000)
    parser.add_argument("--early-s", type=float, default=30, help="of reveals before the burst")
    parser.add_argument("--seeds", type=int, nargs="+", default=[0], help="one for each round")
    options, context = parser.parse_args(), multiprocessing.get_context("spawn")
    model_options = replace(PRESETS[options.model], rank=options.rank)
    spec = _build_spec(load_base_model(get_preset_directory(options.model)), model_options, "", {})
    spec = replace(spec, scale_exponent=world.SPEC.scale_exponent)
    with tempfile.TemporaryDirectory() as name, isolate_thread():
        network = VirtualNetwork(directory := Path(name), ["storage"])
        network.limit_links(options.link_mbit_s * 125_000)
        common = (options, spec, address := str(network.get_address("storage")))
        files = write_credentials(bytes(32), {address}, directory)
        arguments = (*common, network.get_namespace_path("storage"), files)
        context.Process(target=serve_blobs, args=arguments, daemon=True).start()
        arguments = (*common, directory, files.authority_file)
        validator = context.Process(target=run_validator, args=arguments)
        validator.start()
        validator.join()


if __name__ == "__main__":
    main()
