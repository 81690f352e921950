"""The `matrix` schedule: each episode has a fallback round or a new job during one fault."""

import asyncio
import contextlib
import json
import random
import shutil
import signal
import sys
import time

from benchmarks.independent.behaviors import list_identities, list_vetted_cheaters
from benchmarks.independent.history import OPERATOR_FILE
from benchmarks.independent.hosts import COORDINATOR_COUNT, VIRTUAL_HOST_COUNT, get_host_index
from benchmarks.independent.nodes import list_job_arguments, read_urls
from benchmarks.independent.outages import poll_statuses, record_outage
from benchmarks.independent.schedules import PARTITION_KINDS, group_by_role

FAULT_NAMES = ("drops", "slow-link", "lost-site", "old-disk", "empty-disk", "total-loss")
EPISODE_NAMES = [f"{fault}:{event}" for event in ("fallback", "job") for fault in FAULT_NAMES]
PROGRESS_TIMEOUT_S = 240
EXIT_UNAVAILABLE = 3  # the manual says to repeat the command
ATTEMPT_COUNT = 3


def count_final_rounds(status):
    return status["round_number"] - (status["phase"] != "final")


class Operator:
    """Injects the faults, runs the manual's commands, and records both in `OPERATOR_FILE`."""

    def __init__(self, nodes, options):
        self._nodes, self._options = nodes, options
        self._rng = random.Random(f"{options.seed}/episodes")
        self._lossy_host_index = self._rng.randrange(COORDINATOR_COUNT)
        self._job_number = 1

    async def run_episodes(self):
        names, pool_directory = self._options.episodes, self._options.pool_directory
        await self._wait_for_status(lambda status: status["round_number"])
        identities = [item for item in list_identities(self._options) if item.behavior == "honest"]
        for index in (i for i, name in enumerate(names) if name.endswith(":fallback")):
            identities += list_vetted_cheaters(self._options, index)
        keys = [identity.key for identity in identities]
        await self._run_command("vet-workers", pool_directory, *keys, vetted_keys=keys)
        await self._run_command("apply", pool_directory)
        for index, name in enumerate(names):
            await self._run_episode(index, *name.split(":"))
        await self._run_command("set", pool_directory, "max_rounds=1", "replays_per_validator=80")

    async def _run_episode(self, index, fault, event):
        status = await self._wait_for_status(lambda status: status["phase"] == "commit")
        number = status["round_number"] + 1
        if event == "fallback":
            self._append_event(kind="cheating-round", episode_index=index, first_round=number)
        if fault == "old-disk":
            await self._copy_disks()
        status = await self._wait_for_status(lambda status: status["round_number"] >= number)
        labels = {"fault": fault, "event": event, "first_round": status["round_number"]}
        self._job_number += event == "job"
        if fault == "total-loss":
            await self._wait_for_loss_time(event, number)
            context = self._lose_coordinators()
        else:
            time_ms = self._rng.uniform(status["now_ms"], status["send_by_ms"])
            await asyncio.sleep((time_ms - status["now_ms"]) / 1000)
            context = self._open_minority_fault(fault)
        labels["start_s"] = time.monotonic()
        async with context as labels["description"]:
            print(time.strftime("%T"), labels, file=sys.stderr, flush=True)
            if event == "job":
                await self._start_job()
            status = await self._wait_for_status(
                lambda s: s["job_number"] >= self._job_number and s["phase"] != "final"
            )
            last_round = max(number + 1, status["round_number"])
            status = await self._wait_for_status(lambda s: count_final_rounds(s) >= last_round)
        labels |= {"last_round": count_final_rounds(status), "job_number": self._job_number}
        self._append_event(kind="episode", end_s=time.monotonic(), **labels)

    async def _wait_for_status(self, condition):
        """Raise TimeoutError if the pool makes no progress: no episode may stop it."""
        statuses = poll_statuses(self._nodes, self._options)
        async with asyncio.timeout(PROGRESS_TIMEOUT_S), contextlib.aclosing(statuses):
            async for status in statuses:
                if condition(status):
                    return status

    def _append_event(self, **event):
        with (self._options.directory / OPERATOR_FILE).open("a") as file:
            print(json.dumps(event), file=file)

    async def _run_command(self, name, *arguments, kill_text=None, **labels):
        """Run `hearthline pool NAME`. Kill it shortly after it has printed `kill_text`."""
        command = [sys.executable, "-m", "hearthline", "pool", name, *map(str, arguments)]
        for _ in range(ATTEMPT_COUNT):
            start_s, output = time.monotonic(), ""
            process = await asyncio.create_subprocess_exec(
                *command, stdout=asyncio.subprocess.PIPE, stderr=asyncio.subprocess.STDOUT
            )
            try:
                async for line in process.stdout:
                    output += f"{time.monotonic() - start_s:.0f} s: {line.decode()}"
                    if kill_text and kill_text in output:
                        await asyncio.sleep(self._rng.uniform(0, 2))
                        break
                else:
                    await process.wait()
            finally:
                with contextlib.suppress(ProcessLookupError):
                    process.kill()
            exit_code = await process.wait()
            labels |= {"start_s": start_s, "end_s": time.monotonic(), "output": output[-2000:]}
            self._append_event(kind="command", name=name, exit_code=exit_code, **labels)
            if exit_code == 0 or kill_text:
                return
            if exit_code != EXIT_UNAVAILABLE:
                break
        raise RuntimeError(f"pool {name} exited with code {exit_code}: {output}")

    async def _start_job(self, kill_text=None):
        arguments = (
            self._options.pool_directory,
            *list_job_arguments(self._options, self._job_number),
        )
        await self._run_command(
            "start-job", *arguments, kill_text=kill_text, job_number=self._job_number
        )

    def _list_nodes(self, *host_indexes):
        names = self._nodes.local_names
        return [name for name in names if get_host_index(name, VIRTUAL_HOST_COUNT) in host_indexes]

    def _list_lossy_nodes(self):
        coordinators, storage, _ = group_by_role(self._list_nodes(self._lossy_host_index))
        return coordinators + storage

    @contextlib.asynccontextmanager
    async def _open_minority_fault(self, fault):
        """Yield the description of a fault of one host or one site, which has one coordinator."""
        nodes, hosts, index = self._nodes, self._nodes.virtual_hosts, self._rng.randrange(2)
        site = self._list_nodes(index, index + COORDINATOR_COUNT)
        names = self._rng.choice([site, self._list_nodes(self._rng.randrange(COORDINATOR_COUNT))])
        if fault == "drops":
            kind = self._rng.choice([*PARTITION_KINDS, "drop-large"])
            with hosts.cut_links(kind, names):
                yield f"{kind} of {', '.join(group_by_role(names)[1])}"
        elif fault == "slow-link":
            directions = self._rng.choice([["up"], ["down"], ["up", "down"]])
            rate = self._rng.choice([20_000, 100_000, 500_000])
            with hosts.slow_links(names, directions, rate):
                yield f"{rate} B/s {'+'.join(directions)} at {', '.join(group_by_role(names)[1])}"
        elif fault == "lost-site":
            with hosts.cut_links("isolate", site):
                nodes.kill_nodes(site)
                yield f"site-{index}"
            nodes.start_nodes(site)
        else:  # the second disk is also older than the episode's event
            await self._replace_disks(fault)
            yield ", ".join(self._list_lossy_nodes())
            await self._replace_disks(fault)

    async def _copy_disks(self):
        names = self._list_lossy_nodes()
        paths = list(map(self._nodes.get_data_directory, names))  # of nodes that may be starting
        await self._wait_for_status(lambda _: all(path.exists() for path in paths))
        self._nodes.send_signal(signal.SIGSTOP, names)
        for directory in paths:
            shutil.rmtree(directory.with_suffix(".old"), ignore_errors=True)
            await asyncio.to_thread(shutil.copytree, directory, directory.with_suffix(".old"))
        self._nodes.send_signal(signal.SIGCONT, names)

    async def _replace_disks(self, fault):
        self._nodes.kill_nodes(names := self._list_lossy_nodes())
        for directory in map(self._nodes.get_data_directory, names):
            shutil.rmtree(directory)
            if fault == "old-disk":
                await asyncio.to_thread(shutil.copytree, directory.with_suffix(".old"), directory)
        self._nodes.start_nodes(names)

    async def _wait_for_loss_time(self, event, number):
        """Wait until the job is partly or just logged, or the cheaters' round is nearly final."""
        if event == "job":
            await self._start_job(self._rng.choice(["Calibrating", "Uploading", None]))
            return
        phases = self._rng.choice([("score", "merge", "final"), ("final",), ("final",)])
        await self._wait_for_status(lambda s: s["round_number"] > number or s["phase"] in phases)
        await asyncio.sleep(self._rng.choice([0, self._rng.uniform(0, 15)]) * (len(phases) == 1))

    @contextlib.asynccontextmanager
    async def _lose_coordinators(self):
        """Destroy all coordinators' disks, and follow docs/restore-and-upgrade.md."""
        nodes, pool_directory = self._nodes, self._options.pool_directory
        names = group_by_role(nodes.local_names)[0]
        url = self._rng.choice(list(read_urls(pool_directory, "storage").values()))
        with record_outage(self._options, names):
            loss_s = time.monotonic()
            nodes.kill_nodes(names)
            for directory in map(nodes.get_data_directory, names):
                shutil.rmtree(directory)
            secret = f"--secret={pool_directory / 'secret'}"
            await self._run_command("restore", pool_directory, url, secret, loss_s=loss_s)
            for name, directory in zip(names, map(nodes.get_data_directory, names), strict=True):
                shutil.move(pool_directory / "nodes" / name, directory)
            nodes.start_nodes(names)
        yield f"restored from {url}"


async def inject_episodes(nodes, options):
    await Operator(nodes, options).run_episodes()
