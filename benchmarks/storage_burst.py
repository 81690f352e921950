"""One round's traffic through storage nodes under TLS: the burst, its readers, and the model.

Run as root from the repository root: python -m benchmarks.storage_burst DIRECTORY

Each storage node has a network namespace with a rate-limited link without delay. All processes
share this machine's cores and disk. The defaults are a tenth of the last 30 s of a round with
20,000 workers and 50 storage nodes, so each node gets the same burst as in that round.
"""

import argparse
import asyncio
import contextlib
import os
import pickle
import random
import tempfile
import time
from pathlib import Path

import numpy as np
import psutil
from msgspec.structs import replace

from benchmarks.storage_throughput import build_suffix
from devtools.faults.namespaces import enter_namespace, isolate_thread
from devtools.faults.network import CLIENTS, VirtualNetwork
from hearthline.client.coordinator import CoordinatorClient
from hearthline.client.home import HomeClient
from hearthline.client.models import ModelFollower
from hearthline.client.sessions import create_session
from hearthline.client.storage import StorageClient
from hearthline.client.wire import CommitRequest
from hearthline.local.storage import run_storage_process
from hearthline.pool.config import build_local_config
from hearthline.protocol.arithmetic.tensors import decode_update
from hearthline.protocol.crypto import compute_digest
from hearthline.protocol.errors import RefusedError
from hearthline.protocol.genesis import BlobRef
from hearthline.protocol.records import Phase
from hearthline.service.connections import raise_open_file_limit
from tests.support.storage_cluster import PARAMETERS, enable_tls, run_cluster, wait_until

STARVATION_PERIOD_S = 0.1


def build_update(template, index):
    """Return update `index`. Updates differ only in their last two values."""
    suffix = build_suffix(index)
    return b"".join([memoryview(template)[: -len(suffix)], suffix])


def build_commit_request(commit):
    declarations = bytes(4 * commit.body.sequence_count)
    return CommitRequest(commit.body, commit.key, commit.signature, declarations)


def run_node(namespace_path, pool, name):
    with namespace_path.open() as namespace:
        enter_namespace(namespace.fileno())
    run_storage_process(pool, name)


def run_client_process(result_path, namespace_path, **arguments):
    if namespace_path.exists():
        with namespace_path.open() as namespace:
            enter_namespace(namespace.fileno())
    result_path.write_bytes(pickle.dumps(asyncio.run(run_clients(**arguments))))


async def run_clients(pool, template, round_number, deadline_s, reveals, reader_count, trace_s):
    """Return each worker's lead, acknowledgement latency, read and model times; and the traces."""
    config, spec, traces = pool.config, pool.genesis.model, []
    async with contextlib.AsyncExitStack() as stack:
        session = await stack.enter_async_context(create_session(config.ca_file))
        coordinator = CoordinatorClient(config.coordinator_urls, session=session)
        reader = StorageClient(config.storage_nodes, session=session, timeout_s=None)
        await reader.warm_connections()
        info, opening = await coordinator.get_pool(), await coordinator.get_opening(round_number)
        base = ModelFollower(HomeClient(info, coordinator, session), spec)
        await base.fetch_adapter(opening.model)
        header_task = asyncio.create_task(coordinator.get_header(round_number, wait=True))

        async def run_worker(index, commit, message, lead_s):
            own_session = await stack.enter_async_context(create_session(config.ca_file))
            home, latency_s, read_s = HomeClient(info, coordinator, own_session), np.nan, np.nan
            await home.wait_for_commit_close(round_number)
            if message is not None:
                await home.submit_commit(commit)  # a repetition, which prepares the connection
                await asyncio.sleep(deadline_s - lead_s - time.monotonic())
                upload = home.create_upload(message, build_update(template, index))
                lead_s = deadline_s - (start_s := time.monotonic())
                try:
                    await home.run_upload(upload)
                    latency_s = time.monotonic() - start_s
                    holders = reader.placement.copysets[upload.receipt_node]
                    holders = holders if "log" in upload.stages_ms else ()  # another node logged it
                    blob = BlobRef(message.body.digest, message.body.size, holders)
                    if latency_s > lead_s + trace_s:
                        traces.append(f"slow at -{lead_s:.2f}: {upload.stages_ms} {upload.trace}")
                    del upload
                    await asyncio.gather(
                        *(reader.read_blob(blob, discard_chunks) for _ in range(reader_count))
                    )
                    read_s = time.monotonic() - deadline_s
                except RefusedError:
                    latency_s = np.inf
                    traces.append(f"refused at -{lead_s:.2f}: {upload.stages_ms} {upload.trace}")
            follower = ModelFollower(home, spec, base.held_model)
            await follower.wait_for_mean(opening)
            header = await header_task
            await follower.fetch_adapter(header.model, header.step)
            return lead_s, latency_s, read_s, time.monotonic() - deadline_s

        return await asyncio.gather(*(run_worker(*reveal) for reveal in reveals)), traces


async def discard_chunks(chunks):
    async for _ in chunks:
        pass


def build_config(directory, network, node_count):
    def move_node(node, host, *fields):
        address = str(network.get_address(host))
        values = {field: getattr(node, field).replace("127.0.0.1", address) for field in fields}
        return replace(node, **values)

    config = build_local_config(1, node_count, PARAMETERS)
    fields = ("url", "listen", "internal_url", "internal_listen")
    config = replace(
        config,
        allow_cleartext=True,
        coordinators=tuple(move_node(node, CLIENTS, *fields) for node in config.coordinators),
        storage=tuple(move_node(node, node.name, *fields[:2]) for node in config.storage),
    )
    return enable_tls(config, directory / "tls")


def start_clients(cluster, network, options, template, submissions, deadline_s, seed):
    """Return the result path of each process. The arrival rate rises linearly until the margin."""
    rng, margin_s = random.Random(seed), options.margin_s
    leads_s = [margin_s] * options.last_workers
    leads_s += [rng.triangular(margin_s, options.burst_s, margin_s) for _ in submissions]
    reveals = [
        (index, build_commit_request(item.commit), item.reveal, leads_s[index])
        for index, item in enumerate(submissions)
    ] + [(0, None, None, 0)] * options.early_workers
    rng.shuffle(reveals)
    paths = {
        f"clients-{index}": cluster.pool.path / f"{index}.pickle"
        for index in range(options.processes)
    }
    for index, (name, path) in enumerate(paths.items()):
        arguments = {
            "result_path": path,
            "namespace_path": network.get_namespace_path(name),
            "trace_s": options.trace_s,
            "pool": cluster.pool,
            "template": template,
            "round_number": cluster.round_number,
            "deadline_s": deadline_s,
            "reveals": reveals[index :: options.processes],
            "reader_count": options.readers,
        }
        cluster.processes.start_node(name, f"{__spec__.name}:run_client_process", arguments)
    return paths


async def starve_node(processes, name, options):
    """Let the node `name` run for only a share of each period, as beside busy processes."""
    while True:
        processes.pause_node(name)
        try:
            await asyncio.sleep(STARVATION_PERIOD_S * (1 - options.starved_share))
        finally:
            processes.resume_node(name)
        await asyncio.sleep(STARVATION_PERIOD_S * options.starved_share)


def read_received_size(process):
    """Return the bytes that the network namespace of `process` has received."""
    lines = Path(f"/proc/{process.pid}/net/dev").read_text().splitlines()
    return next(int(line.split()[1]) for line in lines if "eth0:" in line)


def occupy_core(core):
    os.sched_setaffinity(0, [core])
    while True:
        pass


def share_core(cluster, options, stack):
    """Move nodes of one copyset to a core with busy processes, and all others off that core."""
    processes, (*other_cores, core) = cluster.processes, sorted(os.sched_getaffinity(0))
    names = cluster.client.placement.copysets[cluster.names[0]][: options.contended_nodes]
    for name in processes.names:
        for thread in psutil.Process(processes.get_pid(name)).threads():
            with contextlib.suppress(ProcessLookupError):
                os.sched_setaffinity(thread.id, [core] if name in names else other_cores)
    for index in range(round(1 / options.starved_share) - len(names)):
        processes.start_node(f"busy-{index}", f"{__spec__.name}:occupy_core", {"core": core})
        stack.callback(processes.kill_node, f"busy-{index}")


async def run_round(cluster, network, options, seed):
    processes, template = cluster.processes, build_update(cluster.build_update(), 0)
    indexes = {
        compute_digest(build_update(template, index)): index for index in range(options.workers)
    }
    submissions = await cluster.open_reveal_window(
        [BlobRef(digest, len(template)) for digest in indexes],
        commit_window_ms=8000,
        reveal_window_ms=int(1000 * options.burst_s) + 5000,
        storage_bytes_per_s=options.link_mbit_s * 100_000,
    )
    status = await cluster.coordinator.get_status()
    deadline_s = time.monotonic() + (status.reveal_deadline_ms - status.now_ms) / 1000
    paths = start_clients(cluster, network, options, template, submissions, deadline_s, seed)
    await asyncio.sleep(deadline_s - max(options.burst_s, options.fault_lead_s) - time.monotonic())
    nodes = {name: psutil.Process(processes.get_pid(name)) for name in cluster.names}
    initial_sizes = {name: read_received_size(node) for name, node in nodes.items()}
    with contextlib.ExitStack() as stack:
        if options.fault:
            await asyncio.sleep(deadline_s - options.fault_lead_s - time.monotonic())
        if options.fault == "starve":
            starvation = starve_node(processes, cluster.names[0], options)
            stack.callback(asyncio.create_task(starvation).cancel)
        elif options.fault == "contend":
            share_core(cluster, options, stack)
        elif options.fault:
            getattr(processes, f"{options.fault}_node")(cluster.names.pop())
        await cluster.wait_for_status(lambda status: status.phase is not Phase.REVEAL)
        seal_s = time.monotonic() - deadline_s
    cpu_s = np.mean([sum(nodes[name].cpu_times()[:2]) for name in cluster.names])
    received_size = sum(
        read_received_size(nodes[name]) - initial_sizes[name] for name in cluster.names
    )
    values = decode_update(cluster.spec, PARAMETERS.training.shard_sequence_count, template)[0]
    compute_sum = cluster.compute_sum

    async def compute_sum_without_updates(task):
        if task.inputs[0].sequence_count is None:
            return await compute_sum(task)
        total = values.astype(np.int64) * sum(item.weight for item in task.inputs)
        total[-2] = sum(item.weight * indexes[item.blob.digest] for item in task.inputs)
        return total

    async def time_status(predicate):
        await cluster.wait_for_status(
            lambda status: predicate(status) or status.phase is Phase.FINAL
        )
        return time.monotonic() - deadline_s

    cluster.compute_sum = compute_sum_without_updates
    recipe_time = asyncio.create_task(time_status(lambda status: status.recipe))
    async for task in cluster.answer_tasks():
        await cluster.upload_sum(task, await cluster.compute_sum(task))
        if not (await cluster.coordinator.get_mean_inputs(cluster.round_number, 0)).total_weight:
            continue
        status = await cluster.wait_for_status(lambda status: status.mean)
        mean_s = time.monotonic() - deadline_s
        await cluster.client.follow_status(status, cluster.coordinator)
        await asyncio.gather(
            *(
                cluster.client.fetch_blob(status.mean, is_relayed=True)
                for _ in range(options.voters)
            )
        )
        voters_s = time.monotonic() - deadline_s
        await asyncio.sleep(options.vote_s)
    final_s = time.monotonic() - deadline_s
    await wait_until(lambda: not any(map(processes.is_running, paths)))
    rows = []
    for name, path in paths.items():
        new_rows, traces = pickle.loads(path.read_bytes())
        rows += new_rows
        for trace in traces:
            print(name, trace)
    leads_s, latencies_s, reads_s, models_s = np.array(rows).T
    refused_leads_s = leads_s[np.isinf(latencies_s)]
    p50, p99 = np.percentile(latencies_s[np.isfinite(latencies_s)], [50, 99])
    print(
        f"refused {len(refused_leads_s)} of {options.workers} "
        f"(sent in the last {refused_leads_s.max(initial=0):.2f} s; "
        f"send-by is at {(status.reveal_deadline_ms - status.send_by_ms) / 1000:.2f} s); "
        f"nodes received each update {received_size / options.workers / len(template):.2f} times; "
        f"acknowledged p50 {p50:.2f} s, p99 {p99:.2f} s; {cpu_s:.1f} CPU s per node at the seal; "
        f"after the deadline: seal {seal_s:.2f} s, last read {np.nanmax(reads_s):.2f} s; "
        f"step to finality {final_s - await recipe_time:.2f} s; "
        f"after the mean: last voter {voters_s - mean_s:.2f} s, final {final_s - mean_s:.2f} s, "
        f"model p50 {np.median(models_s) - mean_s:.2f} s, last {models_s.max() - mean_s:.2f} s",
        flush=True,
    )


def run_storage_cluster(directory, network, options):
    """Return the context manager of a cluster whose storage nodes run in `network`."""

    def start_storage(processes, name):
        arguments = {"namespace_path": network.get_namespace_path(name), "pool": processes.pool}
        processes.start_node(name, f"{__spec__.name}:run_node", arguments | {"name": name})

    return run_cluster(
        directory,
        value_count=int(options.update_mb * 500_000),
        config=build_config(directory, network, options.nodes),
        start_storage=start_storage,
    )


async def run_once(directory, options, seed):
    names = [f"storage-{index}" for index in range(options.nodes)]
    senders = [f"clients-{index}" for index in range(options.processes) if options.shared_uplinks]
    network = VirtualNetwork(directory, names + senders)
    network.limit_links(options.link_mbit_s * 10**6 // 8, senders)
    async with run_storage_cluster(directory, network, options) as cluster:
        await run_round(cluster, network, options, seed)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", help="a directory for the nodes' data")
    parser.add_argument("--nodes", type=int, default=5)
    parser.add_argument("--link-mbit-s", type=int, default=5000, help="of each node, each way")
    parser.add_argument("--workers", type=int, default=1400, help="that reveal in the burst")
    parser.add_argument("--early-workers", type=int, default=600, help="that only fetch the model")
    parser.add_argument("--last-workers", type=int, default=0, help="that start at the margin")
    parser.add_argument("--shared-uplinks", action="store_true", help="one link per client process")
    parser.add_argument(
        "--trace-s", type=float, default=np.inf, help="print later receipts' traces"
    )
    parser.add_argument("--update-mb", type=float, default=2.2)
    parser.add_argument("--burst-s", type=float, default=30, help="first reveal to deadline")
    parser.add_argument("--margin-s", type=float, default=1, help="last reveal to deadline")
    parser.add_argument("--readers", type=int, default=7, help="of each logged reveal")
    parser.add_argument("--voters", type=int, default=12, help="that fetch the mean at once")
    parser.add_argument("--vote-s", type=float, default=1, help="that they then need")
    parser.add_argument("--fault", choices=["kill", "pause", "starve", "contend"], help="of a node")
    parser.add_argument("--contended-nodes", type=int, default=1, help="that share a busy core")
    parser.add_argument("--starved-share", type=float, default=0.1, help="of its time that it runs")
    parser.add_argument("--fault-lead-s", type=float, default=5, help="fault to deadline")
    parser.add_argument("--processes", type=int, default=8, help="for workers and readers")
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--seed", type=int, default=0, help="of the first run's schedule")
    options = parser.parse_args()
    os.makedirs(options.directory, exist_ok=True)
    raise_open_file_limit()
    for seed in range(options.seed, options.seed + options.repeats):
        with tempfile.TemporaryDirectory(dir=options.directory) as directory, isolate_thread():
            asyncio.run(run_once(Path(directory), options, seed))


if __name__ == "__main__":
    main()
