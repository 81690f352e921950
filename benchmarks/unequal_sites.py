"""The seal after a burst of reveals, with unequal storage nodes in three distant sites.

Run as root from the repository root: python -m benchmarks.unequal_sites DIRECTORY

Each site is a network namespace with storage nodes and one process of workers. The first also has
the coordinator, and faults hit the last. Signals hold each node to its share of a core. The
arrival rate rises linearly until 1 s before the deadline, as in `hearthline bench`.
"""

import argparse
import asyncio
import contextlib
import multiprocessing
import os
import pickle
import random
import signal
import tempfile
import time
from collections import Counter
from pathlib import Path
from types import SimpleNamespace

import numpy as np
from msgspec.structs import replace

from benchmarks.coordinator_sites import SITE_COUNT, create_device, forward_packets
from benchmarks.storage_burst import build_commit_request, build_update, discard_chunks
from devtools.faults.namespaces import enter_namespace, isolate_thread, run_command
from hearthline.client.coordinator import CoordinatorClient
from hearthline.client.home import HomeClient
from hearthline.client.sessions import create_session
from hearthline.client.storage import StorageClient
from hearthline.pool.config import build_local_config
from hearthline.protocol.crypto import compute_digest
from hearthline.protocol.errors import RefusedError
from hearthline.protocol.genesis import BlobRef
from hearthline.protocol.records import Phase
from hearthline.service.connections import raise_open_file_limit
from tests.support.storage_cluster import PARAMETERS, enable_tls, run_cluster, wait_until

FAULT_LEADS_S = {"kill-site": 10, "cut-site": 16, "silent-host": 2}
QUOTA_PERIOD_S = 0.01
SETUP_S = 12  # of the reveal window, in which the workers choose their homes


def get_address(index):
    return f"198.18.{index % SITE_COUNT}.{index + 1}"


def read_cpu_time_s(pid):
    return time.clock_gettime(~pid << 3 | 2)  # Linux's clock of a whole process


def enforce_quotas(quotas):
    """Let each process of `quotas` use at most its share of one core."""
    due_s = dict.fromkeys(quotas, 0.0)  # when its past use is paid for
    used_s = {pid: read_cpu_time_s(pid) for pid in quotas}
    while True:
        time.sleep(QUOTA_PERIOD_S)
        for pid, quota in quotas.items():
            with contextlib.suppress(OSError):  # it was killed
                previous_s, used_s[pid], now_s = used_s[pid], read_cpu_time_s(pid), time.monotonic()
                start_s = max(due_s[pid], now_s - 4 * QUOTA_PERIOD_S)
                due_s[pid] = start_s + (used_s[pid] - previous_s) / quota
                os.kill(pid, signal.SIGSTOP if due_s[pid] > now_s else signal.SIGCONT)


def run_client_process(result_path, namespace_path, **arguments):
    with namespace_path.open() as namespace:
        enter_namespace(namespace.fileno())
    result_path.write_bytes(pickle.dumps(asyncio.run(run_clients(**arguments))))


async def run_clients(pool, template, round_number, deadline_s, reveals, reader_count):
    """Return each reveal's lead, the time of its receipt after the deadline, and its upload."""
    config, reads = pool.config, []
    async with contextlib.AsyncExitStack() as stack:
        session = await stack.enter_async_context(create_session(config.ca_file))
        coordinator = CoordinatorClient(config.coordinator_urls, session=session)
        reader = StorageClient(config.storage_nodes, session=session)  # of a random holder
        info = await coordinator.get_pool()

        def start_reads(reveal):
            holders = tuple(
                name
                for name in reader.urls
                if any(pool.get_node_directory(name).glob(f"blobs-v1/*/{reveal.digest}"))
            )
            blob = BlobRef(reveal.digest, reveal.size, holders)
            for _ in range(reader_count):
                reads.append(asyncio.create_task(reader.read_blob(blob, discard_chunks)))

        async def run_worker(number, index, commit, message, lead_s):
            await asyncio.sleep(number / len(reveals) * SETUP_S / 2)
            own_session = await stack.enter_async_context(create_session(config.ca_file))
            home = HomeClient(info, coordinator, own_session)
            await home.choose_home()
            await home.wait_for_commit_close(round_number)
            await home.submit_commit(commit)  # a repetition, which prepares the connection
            start_s = deadline_s - lead_s
            await asyncio.sleep(start_s - random.uniform(4, 9) - time.monotonic())
            with contextlib.suppress(TimeoutError):
                status = await asyncio.wait_for(home.get_status(), start_s - time.monotonic())
                reader.health.adopt_status(status)
            await asyncio.sleep(start_s - time.monotonic())
            upload = home.create_upload(message, build_update(template, index))
            lead_s, end_s = deadline_s - time.monotonic(), np.inf
            with contextlib.suppress(RefusedError):
                await home.run_upload(upload)
                end_s = time.monotonic() - deadline_s
                start_reads(message.body)
            return lead_s, end_s, upload.receipt_node, f"{upload.stages_ms} {upload.trace}"

        workers = (run_worker(number, *reveal) for number, reveal in enumerate(reveals))
        rows = await asyncio.gather(*workers)
        await asyncio.gather(*reads, return_exceptions=True)
        return rows


def build_config(directory, node_count):
    def move_node(node, index, *fields):
        values = {field: getattr(node, field) for field in fields}
        address = get_address(index)
        return replace(
            node, **{key: url.replace("127.0.0.1", address) for key, url in values.items()}
        )

    config = build_local_config(1, node_count, PARAMETERS)
    fields = ("url", "listen", "internal_url", "internal_listen")
    storage = tuple(
        replace(move_node(node, index, *fields[:2]), site=f"site-{index % SITE_COUNT}")
        for index, node in enumerate(config.storage)
    )
    coordinators = (move_node(config.coordinators[0], 0, *fields),)
    config = replace(config, allow_cleartext=True, coordinators=coordinators, storage=storage)
    return enable_tls(config, directory / "tls")


def drop_packets(namespace_paths, addresses, direction="iifname tun0"):
    """Silently drop the packets from and to `addresses` that match `direction`."""
    rules = "".join(f"{direction} ip {end} {addresses} drop; " for end in ("saddr", "daddr"))
    table = f"add table ip cut {{ chain input {{ type filter hook input priority 0; {rules}}}; }}"
    for path in namespace_paths:
        run_command("nsenter", f"--net={path}", "nft", table)


def apply_fault(cluster, namespace_paths, fault):
    if fault == "kill-site":
        for name in cluster.names[SITE_COUNT - 1 :: SITE_COUNT]:
            cluster.processes.kill_node(name)
    elif fault == "cut-site":
        drop_packets(namespace_paths, f"198.18.{SITE_COUNT - 1}.0/24")
    else:
        drop_packets(namespace_paths, get_address(len(cluster.names) - 1), "")
        cluster.processes.kill_node(cluster.names[-1])


def draw_quotas(rng, names, options):
    """Processors differ twofold, and some nodes outside the last site get far less."""
    quotas = {name: options.quota * 2 ** rng.uniform(-0.5, 0.5) for name in names}
    candidates = [name for index, name in enumerate(names) if (index + 1) % SITE_COUNT]
    starved_names = rng.sample(candidates, options.starved_nodes)
    return quotas | dict.fromkeys(starved_names, options.starved_share * options.quota)


async def run_round(cluster, namespace_paths, options, seed):
    processes, template = cluster.processes, build_update(cluster.build_update(), 0)
    rng, indexes = random.Random(seed), range(options.workers)
    submissions = await cluster.open_reveal_window(
        [BlobRef(compute_digest(build_update(template, item)), len(template)) for item in indexes],
        commit_window_ms=4000,
        reveal_window_ms=int(1000 * (options.burst_s + SETUP_S)),
        storage_bytes_per_s=300_000_000,
    )
    status = await cluster.coordinator.get_status()
    deadline_s = time.monotonic() + (status.reveal_deadline_ms - status.now_ms) / 1000
    leads_s = [1] * options.last_workers + [rng.triangular(1, options.burst_s, 1) for _ in indexes]
    reveals = [
        (index, build_commit_request(item.commit), item.reveal, leads_s[index])
        for index, item in enumerate(submissions)
    ]
    paths = {f"clients-{site}": cluster.pool.path / f"{site}.pickle" for site in range(SITE_COUNT)}
    for site, (name, path) in enumerate(paths.items()):
        arguments = {
            "result_path": path,
            "namespace_path": namespace_paths[site],
            "pool": cluster.pool,
            "template": template,
            "round_number": cluster.round_number,
            "deadline_s": deadline_s,
            "reveals": reveals[site::SITE_COUNT],
            "reader_count": options.readers,
        }
        processes.start_node(name, f"{__spec__.name}:run_client_process", arguments)
    await asyncio.sleep(deadline_s - options.burst_s - time.monotonic())
    quotas = draw_quotas(rng, cluster.names, options)
    pids = {name: processes.get_pid(name) for name in cluster.names}
    initial_cpu_s = {name: read_cpu_time_s(pid) for name, pid in pids.items()}
    arguments = {"quotas": {pids[name]: quota for name, quota in quotas.items()}}
    processes.start_node("quotas", f"{__spec__.name}:enforce_quotas", arguments)
    if options.fault:
        await asyncio.sleep(deadline_s - FAULT_LEADS_S[options.fault] - time.monotonic())
        apply_fault(cluster, namespace_paths, options.fault)
    await cluster.wait_for_status(lambda status: status.phase is not Phase.REVEAL)
    seal_s, names = time.monotonic() - deadline_s, list(filter(processes.is_running, pids))
    cpu_s = {name: read_cpu_time_s(pids[name]) - initial_cpu_s[name] for name in names}
    processes.kill_node("quotas")
    for name in names:
        processes.resume_node(name)
    if options.fault == "cut-site":
        processes.kill_node(paths.popitem()[0])
    await wait_until(lambda: not any(map(processes.is_running, paths)))
    rows = [row for path in paths.values() for row in pickle.loads(path.read_bytes())]
    print_results(options, rows, seal_s, quotas, cpu_s)


def print_results(options, rows, seal_s, quotas, cpu_s):
    counts = Counter(row[2] for row in rows)
    for lead_s, end_s, _, trace in sorted(rows, key=lambda row: row[1]):
        if end_s > options.trace_s:
            print(f"from -{lead_s:.2f} to {end_s:.2f}: {trace}")
    for name in sorted(cpu_s, key=quotas.get) if np.isfinite(options.trace_s) else ():
        print(f"{name}: quota {quotas[name]:.2f}, {cpu_s[name]:.1f} CPU s, {counts[name]} receipts")
    leads_s, ends_s = np.array([row[:2] for row in rows]).T
    p50, p99 = np.percentile((leads_s + ends_s)[np.isfinite(ends_s)], [50, 99])
    print(
        f"seal {seal_s:.2f} s; acknowledged p50 {p50:.2f} s, p99 {p99:.2f} s; "
        f"refused {np.isinf(ends_s).sum()} of {len(rows)} "
        f"(sent in the last {leads_s[np.isinf(ends_s)].max(initial=0):.2f} s); "
        f"{sum(cpu_s.values()):.1f} CPU s of storage",
        flush=True,
    )


async def run_once(directory, namespace_paths, options, seed):
    config = build_config(directory, options.nodes)
    names = [node.name for node in config.storage]

    def start_storage(processes, name):
        path = namespace_paths[names.index(name) % SITE_COUNT]
        arguments = {"namespace_path": path, "pool": processes.pool, "name": name}
        processes.start_node(name, "benchmarks.storage_burst:run_node", arguments)

    value_count = int(options.update_mb * 500_000)
    async with run_cluster(
        directory, value_count=value_count, config=config, start_storage=start_storage
    ) as cluster:
        await run_round(cluster, namespace_paths, options, seed)


@contextlib.contextmanager
def connect_sites(options):
    """Yield the paths of the sites' namespaces, and run the calling thread in the first."""
    addresses, devices, paths = list(map(get_address, range(options.nodes))), [], []
    with contextlib.ExitStack() as stack:
        for site in reversed(range(SITE_COUNT)):
            stack.enter_context(isolate_thread())
            devices.insert(0, create_device(addresses[site::SITE_COUNT]))
            namespace = stack.enter_context(open("/proc/thread-self/ns/net"))
            paths.insert(0, Path(f"/proc/{os.getpid()}/fd/{namespace.fileno()}"))
            stack.callback(os.close, devices[0])
        parent_pid = os.getpid()
        parent = SimpleNamespace(poll=lambda: None if os.getppid() == parent_pid else 1)
        arguments = (devices, options.round_trip_ms / 2000, [parent])
        forwarder = multiprocessing.get_context("fork").Process(
            target=forward_packets, args=arguments
        )
        forwarder.start()
        stack.callback(forwarder.terminate)
        yield paths


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", help="a directory for the nodes' data")
    parser.add_argument("--nodes", type=int, default=15)
    parser.add_argument("--workers", type=int, default=450)
    parser.add_argument("--last-workers", type=int, default=0, help="that all start last")
    parser.add_argument("--update-mb", type=float, default=2.2)
    parser.add_argument("--burst-s", type=float, default=20, help="first reveal to deadline")
    parser.add_argument("--readers", type=int, default=2, help="of each logged reveal")
    parser.add_argument("--round-trip-ms", type=float, default=80)
    parser.add_argument("--quota", type=float, default=0.3, help="cores of the median node")
    parser.add_argument("--starved-nodes", type=int, default=0)
    parser.add_argument("--starved-share", type=float, default=0.25, help="of --quota")
    parser.add_argument("--fault", choices=FAULT_LEADS_S)
    parser.add_argument("--trace-s", type=float, default=np.inf, help="print later reveals")
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--seed", type=int, default=0, help="of the first run")
    options = parser.parse_args()
    os.makedirs(options.directory, exist_ok=True)
    raise_open_file_limit()
    for seed in range(options.seed, options.seed + options.repeats):
        with (
            tempfile.TemporaryDirectory(dir=options.directory) as directory,
            connect_sites(options) as paths,
        ):
            asyncio.run(run_once(Path(directory), paths, options, seed))


if __name__ == "__main__":
    main()
