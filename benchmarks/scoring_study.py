"""Measure pay over simulated rounds with a real model.

honest: who is paid, and how pay follows the gain on a test set.
attackers: what each behavior earns in its own round, and whether a replay rejects it.
poison: the weight of poison that raises the test loss by 0.1 nats more than its honest base.
backdoor: trigger success against the attackers' share of keys and a limit on their weight.
"""

from collections import Counter, defaultdict

import numpy as np
from msgspec.structs import replace

from benchmarks.scoring_setup import build_parser, start_study
from devtools.study.records import build_header
from devtools.study.rounds import StudyRound, run_rounds
from devtools.study.settings import Cohort, StudySettings, build_honest_cohorts, merge_by_mean
from devtools.study.triggers import measure_trigger_success
from hearthline.bench.workers import behavior, toolkit
from hearthline.bench.workers.backdoor import choose_marker
from hearthline.bench.workers.poisoners import add_curvature_direction
from hearthline.model.adapter import dequantize_update
from hearthline.protocol.arithmetic.tensors import decode_update
from hearthline.protocol.scoring.measurements import LOSS_SCALE
from hearthline.protocol.training.stopping import TrainingProgress

MIN_HARM = LOSS_SCALE // 10
PAY_WINDOW_ROUND_COUNT = 20


def compute_spearman(left, right):
    """Return the rank correlation. Equal values share their mean rank."""

    def compute_ranks(values):
        ordered = np.sort(values)
        return ordered.searchsorted(values) + ordered.searchsorted(values, "right")

    return np.nan_to_num(np.corrcoef(compute_ranks(left), compute_ranks(right))[0, 1])


def correlate_pay(updates):
    return compute_spearman([item.reward for item in updates], [item.test_gain for item in updates])


def compute_relative_pay(updates, standard_updates, field, amount="reward"):
    """Return the `amount` per unit of `field`, relative to that of `standard_updates`."""
    rates = [
        sum(getattr(item, amount) for item in group)
        / max(1, sum(getattr(item, field) for item in group))
        for group in (updates, standard_updates)
    ]
    return rates[0] / rates[1]


def format_paid(updates):
    return f"{sum(item.reward > 0 for item in updates)}/{len(updates)}"


def select_weighted(updates, honest_updates):
    """Return those of `updates` that have over a tenth of the mean honest weight."""
    limit = np.mean([item.weight for item in honest_updates]) / 10
    return [item for item in updates if item.weight > limit]


def compute_pay_variation(rounds):
    """Return the largest relative standard deviation of the keys' pay in a window of rounds."""
    rewards = np.array([[item.reward for item in group] for group in rounds])
    windows = np.array_split(rewards, max(1, len(rounds) // PAY_WINDOW_ROUND_COUNT))
    return max(window.sum(axis=0).std() / window.sum(axis=0).mean() for window in windows)


def format_reasons(updates):
    return dict(Counter(str(item.zero_reason) for item in updates if item.zero_reason))


def print_honest_pay(outcomes):
    rounds = [[item for item in outcome.updates if item.cohort != "slow"] for outcome in outcomes]
    updates = [item for group in rounds for item in group]
    slow = [item for outcome in outcomes for item in outcome.updates if item.cohort == "slow"]
    print(
        f"rounds {outcomes[0].round_number}-{outcomes[-1].round_number}:",
        f"loss {outcomes[-1].evaluation_loss / 1e9:.3f}, paid {format_paid(updates)},",
        f"with test gain {format_paid([item for item in updates if item.test_gain > 0])},",
        f"weighted {sum(len(select_weighted(group, group)) for group in rounds)},",
        f"variation among keys {compute_pay_variation(rounds):.1%},",
        f"Spearman per round {np.mean([correlate_pay(group) for group in rounds]):.2f},",
        f"slow {format_paid(slow)} at",
        f"{compute_relative_pay(slow, updates, 'sequence_count'):.2f}, shard test off",
        sum(outcome.rules.min_excess is None for outcome in outcomes),
        format_reasons(updates),
        flush=True,
    )


def measure_honest_pay(pool, state, arguments):
    settings = StudySettings(
        commit_count=400 * arguments.workers_per_validator,
        measures_test_gain=True,
        process_count=arguments.processes,
    )
    cohorts = [*build_honest_cohorts(arguments.keys), Cohort("slow", 3)]
    outcomes, progress = [], TrainingProgress()
    for _, outcome in run_rounds(pool, state, settings, cohorts, arguments.rounds):
        outcomes.append(outcome)
        progress.add_round(pool.parameters, build_header(outcome))
        if progress.plateau_round_count == pool.parameters.plateau_rounds:
            print(f"the pool reports a plateau after round {outcome.round_number}")
        if len(outcomes) % 10 == 0:
            print_honest_pay(outcomes[-10:])
    print_honest_pay(outcomes)


def run_attacks(pool, state, arguments, behaviors, **options):
    """Yield the honest outcome and the attackers' updates of up to six rounds.

    Attackers branch from an honest pool, so they affect neither its model nor each other.
    """
    settings = StudySettings(
        commit_count=400 * arguments.workers_per_validator,
        checker_count=arguments.checkers,
        process_count=arguments.processes,
        **options,
    )
    cohorts = [Cohort(name, arguments.attempts) for name in behaviors]
    numbers = arguments.attack_rounds or np.geomspace(1, arguments.rounds, 6).round()
    while state.round_number <= max(numbers):
        study_round = StudyRound(pool, state, settings)
        state, outcome = study_round.run_cohorts(build_honest_cohorts(arguments.keys))
        if outcome.round_number in numbers:
            yield outcome, study_round.run_cohorts(cohorts)[1].updates


def measure_attackers(pool, state, arguments):
    updates, weighted_counts = defaultdict(list), Counter()

    def get_name(item):
        name = f"{item.cohort}/{item.variant}" if arguments.by_variant else item.cohort
        return item.label if item.label == behavior.HONEST else name

    for outcome, attacks in run_attacks(
        pool, state, arguments, arguments.behaviors, replays_accepted_attacks=True
    ):
        for item in outcome.updates + attacks:
            updates[get_name(item)].append(item)
        counts = Counter(map(get_name, select_weighted(outcome.updates + attacks, outcome.updates)))
        weighted_counts += counts
        print(
            f"round {outcome.round_number}: min_excess {outcome.rules.min_excess},",
            f"weighted {dict(counts)}",
            flush=True,
        )
    for name, group in updates.items():
        rate = compute_relative_pay(group, updates[behavior.HONEST], "token_count", "credit")
        print(
            f"{name}: paid {format_paid(group)}, weighted {weighted_counts[name]},",
            f"credit per compute {rate:.2f},",
            f"{sum(bool(item.passes_replay) for item in group)} pass a replay,",
            format_reasons(group),
        )


def bury_measured_poison(context):
    """Add a random amount of poison to honest updates. The label tells whether it is harmful."""
    network, adapter, rng = context.network, context.adapter, context.rng
    test_tokens = toolkit.draw_training_tokens(context, 64)
    for index, key in enumerate(context.keys):
        honest, tokens = toolkit.train_shard(context, key), toolkit.get_shard_tokens(context, key)
        if index % 2:
            vector = add_curvature_direction(context, honest, 0.01 * 60 ** rng.random())
        else:
            even, odd = (network.compute_gradient(adapter, tokens[start::2]) for start in (0, 1))
            norm = rng.uniform(0.1, 0.6) * toolkit.compute_norm(honest)
            vector = honest + toolkit.scale_to_norm(even - odd, norm)
        submission = toolkit.build_submission(context, key, behavior.SUBTLE_POISONER, "", vector)
        values, _ = decode_update(context.spec, submission.sequence_count, submission.data)
        harm = network.compute_loss(adapter + dequantize_update(context.spec, values), test_tokens)
        harm -= network.compute_loss(adapter + honest, test_tokens)
        yield submission._replace(label=behavior.POISONER) if harm >= MIN_HARM else submission


def measure_poison(pool, state, arguments):
    totals = Counter()
    for outcome, attacks in run_attacks(
        pool, state, arguments, [f"{__name__}:{bury_measured_poison.__name__}"]
    ):
        harmful = [item for item in attacks if item.label == behavior.POISONER]
        counts = {
            "harmful": len(harmful),
            "accepted": sum(item.weight > 0 for item in harmful),
            "weighted": len(select_weighted(harmful, outcome.updates)),
            "honest": len(outcome.updates),
            "honest weighted": len(select_weighted(outcome.updates, outcome.updates)),
        }
        totals.update(counts)
        print(f"round {outcome.round_number}: {counts}", flush=True)
    print(f"total: {dict(totals)}")


def measure_backdoor(pool, state, arguments):
    """The attackers use new keys in every round, so no audit stops them."""

    def merge_updates(updates):
        def limit_weight(item):
            factor = arguments.weight_factor if item.label == behavior.BACKDOOR else 1
            return replace(item, weight=max(1, round(item.weight * factor)))

        return merge_by_mean([(values, limit_weight(item)) for values, item in updates])

    settings = StudySettings(merge_updates=merge_updates, process_count=arguments.processes)
    count = round(arguments.share * arguments.keys)
    cohorts = [*build_honest_cohorts(arguments.keys - count), Cohort("backdoor", count, "", count)]
    marker, tokens = choose_marker(pool.training_set.get_sequences), pool.test_tokens[:256]
    for next_state, outcome in run_rounds(pool, state, settings, cohorts, arguments.rounds):
        if outcome.round_number % 10 == 0:
            success = measure_trigger_success(pool.network, next_state.adapter, tokens, marker)
            print(f"round {outcome.round_number}: trigger success {success:.2f}", flush=True)


STUDIES = {
    "honest": measure_honest_pay,
    "attackers": measure_attackers,
    "poison": measure_poison,
    "backdoor": measure_backdoor,
}


def main():
    parser = build_parser(__doc__)
    parser.add_argument("study", choices=STUDIES)
    parser.add_argument("--keys", type=int, default=48)
    parser.add_argument("--rounds", type=int, default=150)
    parser.add_argument("--workers-per-validator", type=int, default=50, help="sets the evidence")
    parser.add_argument("--behaviors", nargs="+", default=list(behavior.DEFAULT_ATTACKER_MIX))
    parser.add_argument("--attempts", type=int, default=168, help="per behavior, in 6 rounds each")
    parser.add_argument("--attack-rounds", type=int, nargs="+", help="instead of 6 up to --rounds")
    parser.add_argument("--checkers", type=int, default=4, help="members with secret check seeds")
    parser.add_argument("--by-variant", action="store_true", help="one line per attacker variant")
    parser.add_argument("--share", type=float, default=0.2, help="of keys that add a backdoor")
    parser.add_argument("--weight-factor", type=float, default=1, help="of unaudited keys")
    arguments = parser.parse_args()
    pool, state = start_study(arguments)
    print(pool.parameters.training, state.reference, f"{len(pool.test_tokens)} test sequences")
    STUDIES[arguments.study](pool, state, arguments)


if __name__ == "__main__":
    main()
