"""A small history that breaks no rule: 2 rounds, 3 honest workers, 1 attacker and 1 colluder."""

from hearthline.bench import events
from hearthline.bench.events import ACKNOWLEDGED
from hearthline.bench.history import History, shorten_digest
from hearthline.bench.plan import RunPlan, assign_machines
from hearthline.bench.scenario import PlacementOptions, Scenario
from hearthline.protocol.genesis import BlobRef
from hearthline.protocol.records import Deadlines, Phase, RoundHeader, compute_header_digest

ATTACKER_INDEX = 3
REWARD = 100


def build_plan(host_count=1, **options):
    scenario = Scenario(**{"placement": PlacementOptions(generators_per_machine=1), **options})
    machines = assign_machines(scenario, [f"host-{index}" for index in range(host_count)])
    return RunPlan(run_id="run", scenario=scenario, machines=machines)


def build_valid_history():
    plan = build_plan(workers=4, attackers=0.25, validators=8, colluding=0.125, rounds=2)
    first = build_header(1, "0" * 64)
    second = build_header(2, compute_header_digest(first))
    balances = [
        events.BalanceRead(index, get_reward(index), get_reward(index)) for index in range(-3, 4)
    ]
    reads = [
        events.StatusRead(0, "coordinator-0", 1000, 1010, 1, Phase.MERGE, "0" * 12),
        events.StatusRead(0, "coordinator-0", 2000, 2010, 2, Phase.COMMIT, "1" * 12),
        events.StatusRead(0, "coordinator-1", 2020, 2030, 2, Phase.COMMIT, "1" * 12),
        events.StatusRead(1, "coordinator-2", 9000, 9010, 2, Phase.FINAL, "2" * 12),
    ]
    return History(plan, [*generate_round(first), *generate_round(second), *balances, *reads])


def get_reward(worker_index):
    return 0 if worker_index == ATTACKER_INDEX else REWARD


def build_header(round_number, previous_digest):
    return RoundHeader(
        round_number=round_number,
        previous_digest=previous_digest,
        body_digest="b" * 64,
        model=BlobRef(str(round_number) * 64, 1),
        step=1000,
        step_losses=((0, 2_000_000_000), (1000, 1_750_000_000), (2000, 1_900_000_000)),
        evaluation_loss=2_100_000_000,
        commit_count=7,
        reveal_count=7,
        accepted_count=6,
        paid_count=6,
        jury_count=1,
        worker_reward=6 * REWARD,
        validator_reward=70,
        passed_audit_count=6,
        failed_audit_count=0,
        vested_amount=3 * REWARD,
        forfeited_amount=0,
        deadlines=Deadlines(100, 1000, 1500, 2000),
        extension_ms=500,
    )


def generate_round(header):
    number = header.round_number
    yield events.FinalRound(header, 1500, elapsed_ms=1400)
    yield events.FinalRound(
        header, 1500, elapsed_ms=1700, timeline_ms={"reveal_deadline": 2000, "final": 2800}
    )
    yield events.HeaderRead("coordinator-1", number, shorten_digest(compute_header_digest(header)))
    yield events.Verification(number, [])
    yield events.Recomputation(number, 4, 0.01, [])
    yield events.FaultInjected(number, "pause", "validator-2", 1900)
    for index in range(8):
        reason, reward = ("gross error", 0) if index == 7 else (None, 10)
        yield events.ValidatorOutcome(number, index, reason, 0, reward)
    for index in range(7):
        yield events.ValidatorUsage(number, index, 30.0 + index, 1000 - index, 1.5)
    for index in range(-3, 4):
        reward = get_reward(index)
        reason = None if reward else "no_gain"
        yield events.ResultRead(
            number, index, f"c{index}", f"d{index}", reason, reward, reward, reward // 2
        )
    for index in range(4):
        label = "noise" if index == ATTACKER_INDEX else "honest"
        yield events.CommitAttempt(
            number, index, label, label, ACKNOWLEDGED, f"c{index}", True, 1000, 5, index
        )
        yield events.RevealAttempt(
            number, index, ACKNOWLEDGED, f"d{index}", True, index < 3, 2000, 1, 100 * (index + 1)
        )
