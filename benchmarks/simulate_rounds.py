"""Print the stages and costs of simulated rounds of the real state machine, by coalition strategy.

Validators' links and model threads are modelled; coordinators and storage nodes are not. The times
compare designs and strategies, and are lower bounds of those on real machines.
"""

import argparse
import itertools
import multiprocessing

from msgspec.structs import replace

from devtools.simulation import world
from devtools.simulation.checks import find_violations, is_honest_target
from devtools.simulation.pool import SimulatedPool, start_hostile_round
from devtools.simulation.timing import Timing
from hearthline.bench.coalition.strategies import STRATEGIES
from hearthline.protocol.committees.entries import CloseWave
from hearthline.protocol.genesis import TensorSpec
from hearthline.protocol.parameters import Parameters
from hearthline.protocol.scoring.measurements import ScoringConfig

MILESTONES = {
    "closed": "wave_closed",
    "majority": "majority_reported",
    "sealed": "sealed",
    "scored": "scored",
    "leaves": "leaves_summed",
    "ranges": "ranges_summed",
    "merged": "merged",
    "step": "step_chosen",
    "final": "final",
}
CRASH_LEAD_MS = 2000


def run_rounds(options, strategy, seed):
    """Return a pool whose honest workers are vetted, and the record of its last round."""
    parameters = Parameters(
        early_close_ms=0,
        min_ticket_bits=0,
        max_workers=max(Parameters().max_workers, options.workers),
        scoring=ScoringConfig(evaluation_budget=options.evaluation_budget),
        commit_window_ms=options.commit_window_s * 1000,
        reveal_window_ms=options.reveal_window_s * 1000,
        evaluation_time_ms=options.evaluation_ms,
        validator_bytes_per_s=(options.declared_mb_s or options.link_mb_s) * 10**6,
        committee_size=options.committee_size,
        quorum_size=options.quorum_size,
        seats_per_validator=options.seats,
        reference_workers=tuple(world.build_keys("worker", options.workers)[2:5]),
    )
    training = replace(
        parameters.training, mode=options.mode, shard_sequence_count=options.shard_sequences
    )
    parameters = replace(parameters, training=training)
    spec = replace(
        world.SPEC, layout=(TensorSpec("adapter", (round(options.update_mb * 500_000),)),)
    )
    timing = Timing(
        hop_ms=options.hop_ms,
        entry_ms=options.entry_ms,
        part_ms=options.part_ms,
        bytes_per_ms=options.link_mb_s * 1000,
        reveal_ms=options.reveal_ms,
        straggler_ms=options.straggler_ms,
        detection_ms=options.detection_ms or None,
        join_ms=50 + 25 * options.update_mb,
        relay_ms=200 + 40 * options.update_mb,
        build_ms=200 + 20 * options.update_mb,
        min_lead_ms=1000,
        heartbeat_interval_ms=500,
        speed_range=(options.slowdown / 2, options.slowdown),
    )
    pool = SimulatedPool(options.validators, parameters, seed, timing, spec, options.storage_nodes)
    pool.is_entry_lost = lambda entry: options.one_wave and isinstance(entry, CloseWave)
    for index, colluding_share in enumerate((0, options.colluding)[-options.rounds :], 1):
        shares = {"colluding_share": colluding_share, "paused_share": options.paused}
        start_hostile_round(
            pool, strategy, worker_count=options.workers, are_vetted=True, seed=seed, **shares
        )
        if options.late_pauses:
            pool.schedule_pauses(sorted(pool.offline))
            pool.offline.clear()
        elif options.pause_s is not None:
            delay_ms = parameters.reveal_window_ms + 1000 * options.pause_s
            pool.pause_validators(sorted(pool.offline), delay_ms, delay_ms)
            pool.offline.clear()
        if options.election_ms and index == options.rounds:
            pool.schedule_crash(CRASH_LEAD_MS, options.election_ms)
        if options.site_loss_s and index == options.rounds:
            pool.schedule_site_loss(1000 * options.site_loss_s)
        record = pool.run_until_final(3_600_000)
    return pool, record


def simulate_round(options, strategy, seed):
    """Return a line on the last round of a pool."""
    pool, record = run_rounds(options, strategy, seed)
    timeline_ms, audits = record.diagnostics.timeline_ms, record.body.audits
    deadline_ms, leaves = timeline_ms["reveal_deadline"], record.body.evidence.leaves
    seconds = [(timeline_ms[name] - deadline_ms) / 1000 for name in MILESTONES.values()]
    draw_count = sum(leaf.answers.draw_count * len(leaf.update_indexes) for leaf in leaves)
    backup_share = draw_count / (options.committee_size * record.header.reveal_count) - 1
    honest_keys = pool.validators.keys() - pool.coalition.validator_keys
    problems = find_violations(record, pool.coalition.validator_keys)
    problems += [
        "a copy passed" for item in audits if item.is_passed > is_honest_target(item.target)
    ]
    return (
        f"{strategy:22}{seed:5}{''.join(f'{value:9.2f}' for value in seconds)}"
        f"{backup_share:8.1%}"
        f"{record.header.jury_count:9}{len(audits):7}"
        f"{sum(result.is_slashable for result in record.body.validators):8}"
        f"{max(map(pool.get_evaluation_count, honest_keys)):12.1f}"
        f"{max(pool.validators[key].link.unit_count for key in honest_keys) / 1e9:7.2f}"
        f"  {'; '.join(problems)}"
    )


def build_parser():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--strategies", nargs="+", default=list(STRATEGIES), choices=STRATEGIES)
    parser.add_argument("--seeds", type=int, nargs="+", default=[0])
    parser.add_argument("--one-wave", action="store_true", help="score nothing before the seal")
    parser.add_argument("--late-pauses", action="store_true", help="pause as `bench` does")
    parser.add_argument("--pause-s", type=float, help="pause this long after the deadline")
    parser.add_argument("--declared-mb-s", type=int, help="if not --link-mb-s")
    defaults = {
        "workers": 20_000,
        "validators": 400,
        "colluding": 0.15,
        "paused": 0.05,
        "committee-size": 7,
        "quorum-size": 4,
        "seats": 8,
        "commit-window-s": 420,
        "reveal-window-s": 120,
        "update-mb": 2.2,
        "link-mb-s": 118,
        "evaluation-ms": 1600,
        "evaluation-budget": 32,
        "slowdown": 1.0,  # of the validators, which the pool's parameters do not expect
        "hop-ms": 125,  # half of a log cycle
        "entry-ms": 0.0,  # of the coordinators' loops, for each entry
        "part-ms": 0.0,  # of a validator, for each request for a part of a sum
        "reveal-ms": 1300,  # from the start of an upload to its entry; the last starts at -1 s
        "straggler-ms": 0,  # the mean of a further delay of each reveal
        "election-ms": 1100,  # after the crash of the leader and a storage node; 0 for no crash
        "site-loss-s": 0,  # before the deadline, when a third of all nodes stop; 0 for never
        "detection-ms": 4000,  # until the writer avoids a paused validator; 0 for never
        "storage-nodes": 201,
        "shard-sequences": 16,
        "mode": "replayed",  # of the training
        "rounds": 2,  # the first leaves updates to audit
        "processes": 4,
    }
    for name, default in defaults.items():
        parser.add_argument(f"--{name}", type=type(default), default=default)
    return parser


def main():
    options = build_parser().parse_args()
    print(
        f"{'strategy':22} seed{''.join(f'{name:>9}' for name in MILESTONES)} "
        "backups disputes audits slashed evaluations     GB"
    )
    with multiprocessing.Pool(options.processes) as processes:
        cases = itertools.product([options], options.strategies, options.seeds)
        print(*processes.starmap(simulate_round, cases, chunksize=1), sep="\n")


if __name__ == "__main__":
    main()
