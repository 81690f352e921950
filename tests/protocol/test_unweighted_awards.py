"""An update that needs the baseline's paid limits is merged and paid only by its own replay."""

from collections import Counter

from devtools.pay_study import HONEST_WORK, Work
from devtools.simulation import world
from hearthline.protocol.ledger.vesting import MAX_BACKLOG_ACCOUNT_COUNT, select_separate_keys
from hearthline.protocol.training.procedure import TrainingConfig
from tests.protocol.test_pay import create_study, get_rewards, list_problems

KEYS, (REFERENCE_KEY,) = world.build_keys("worker", 60), world.build_keys("reference", 1)
DIVERGED_WORK = Work(divergence_ratio=4.2)  # between `max_divergence` and `max_paid_divergence`
DIVERGED_COPY = DIVERGED_WORK._replace(content="copy")


def run_rounds(works, reference_work=HONEST_WORK, **overrides):
    """Run one round for each of `works`, with too many keys for the budget to audit each award."""
    training = TrainingConfig(shard_sequence_count=2048)  # no replay fits the reveal window
    overrides |= {"training": training, "reference_workers": (REFERENCE_KEY,)}
    study = create_study(8, replays_per_validator=2, **overrides)
    for work in works:
        study.run_round(dict.fromkeys(KEYS, work) | {REFERENCE_KEY: reference_work})
    return study


def test_false_update_is_not_merged_and_does_not_vest_by_the_audit_of_another():
    study = run_rounds([DIVERGED_COPY, *[HONEST_WORK] * 7], full_reward_worker_count=100)
    study.run_remaining_audits()
    honest_amounts = sum((Counter(get_rewards(item)) for item in study.records[1:]), Counter())
    assert [key for key in KEYS if study.vested_amounts[key] > honest_amounts[key]] == []
    assert all(get_rewards(study.records[0]).values())
    assert study.records[0].header.accepted_count == 1
    assert list_problems(study) == []


def test_honest_updates_vest_in_full_beside_sampled_ones():
    study = run_rounds([HONEST_WORK, DIVERGED_WORK] * 2)
    assert len(study.pool.machine.pool.vesting.accounts) > 2 * len(KEYS)
    study.run_remaining_audits()
    assert study.vested_amounts.total() == sum(item.header.worker_reward for item in study.records)
    assert list_problems(study) == []


def test_round_without_any_weight_keeps_its_model_and_pays():
    study = run_rounds([DIVERGED_WORK], Work(gain_ratio=-1))
    (record,) = study.records
    assert record.header.model.digest == record.body.opening.model.digest
    study.run_remaining_audits()
    rewards = get_rewards(record)
    assert all(study.vested_amounts[key] == rewards[key] > 0 for key in KEYS)
    works = dict.fromkeys([*KEYS, REFERENCE_KEY], DIVERGED_WORK)
    assert study.run_round(works).header.accepted_count == len(works)
    assert list_problems(study) == []


def test_in_round_replay_merges_only_the_honest_update():
    study = create_study(3, reference_workers=(REFERENCE_KEY,))
    works = {REFERENCE_KEY: HONEST_WORK, KEYS[0]: DIVERGED_WORK, KEYS[1]: DIVERGED_COPY}
    results = {
        item.commit.key: (item.weight, item.reward) for item in study.run_round(works).body.updates
    }
    assert results[KEYS[0]] == results[REFERENCE_KEY] > results[KEYS[1]] == (0, 0)


def test_separate_accounts_stay_within_the_bound_of_the_ledger():
    body = run_rounds([DIVERGED_WORK]).records[0].body
    account_count = MAX_BACKLOG_ACCOUNT_COUNT - len(KEYS)
    assert select_separate_keys(body.opening, body.updates, account_count) == set(KEYS)
    assert select_separate_keys(body.opening, body.updates, account_count + 1) == set()
