"""While the audit budget has room, every award is replayed before it vests."""

from collections import Counter

import pytest
from msgspec.structs import replace

from devtools.pay_study import FALSE_WORK, HONEST_WORK
from devtools.simulation import world
from hearthline.protocol import entries
from hearthline.protocol.committees.records import AuditResult
from hearthline.protocol.ledger.periods import Award
from hearthline.protocol.ledger.transfers import TransferReason
from hearthline.protocol.ledger.vesting import VestingLedger
from tests.protocol.test_deferred_pay import DIVERGED_COPY, DIVERGED_WORK, sum_earned
from tests.protocol.test_deferred_pay import run_rounds as run_deferred_rounds
from tests.protocol.test_pay import create_study, get_rewards, list_problems
from tests.protocol.test_vesting import KEY, SEED, add_awards, build_target, list_queue

KEYS = world.build_keys("worker", 24)


def run_rounds(works, validator_count=8, offline_count=0):
    study = create_study(validator_count, full_reward_worker_count=100)
    study.pool.offline = set(study.pool.validator_keys[:offline_count])
    for work in works:
        study.run_round(dict.fromkeys(KEYS, work))
    return study


@pytest.mark.parametrize(("validator_count", "offline_count"), [(3, 0), (8, 0), (20, 2)])
@pytest.mark.parametrize("false_index", [0, 2, 4])
def test_no_award_vests_without_its_replay(validator_count, offline_count, false_index):
    works = [FALSE_WORK if index == false_index else HONEST_WORK for index in range(5)]
    study = run_rounds(works, validator_count, offline_count)
    study.run_remaining_audits()
    replayed_amounts = Counter()
    for audit in (item for record in study.records for item in record.body.audits):
        key, record = audit.target.shard.worker, study.records[audit.target.round_number - 1]
        replayed_amounts[key] += get_rewards(record)[key] * audit.is_passed
    assert study.vested_amounts <= replayed_amounts and study.vested_amounts.total()
    assert list_problems(study) == []


def test_pool_beyond_its_budget_samples_and_still_pays_every_honest_award():
    study = run_rounds([HONEST_WORK] * 14)
    assert study.pool.machine.pool.vesting.accounts.keys() & KEYS
    study.run_remaining_audits()
    assert study.vested_amounts.total() == sum(item.header.worker_reward for item in study.records)
    assert list_problems(study) == []


def test_waiver_vests_only_the_separate_awards_of_its_rounds():
    study = run_rounds([HONEST_WORK, HONEST_WORK, FALSE_WORK])
    pool = study.pool
    pool.propose_entry(entries.SetParameters(replace(pool.machine.parameters, last_waived_round=2)))
    pool.offline = set(pool.validator_keys)
    transfers = study.run_round({}).body.transfers
    assert {item.reason for item in transfers} == {TransferReason.AUDIT_WAIVED}
    pool.offline = set()
    study.run_remaining_audits()
    covered_amounts = sum((Counter(get_rewards(item)) for item in study.records[:2]), Counter())
    assert study.vested_amounts <= covered_amounts
    assert list_problems(study) == []


def test_verify_rejects_a_separate_audit_that_vests_a_second_award():
    study = run_rounds([HONEST_WORK] * 4)
    transfers = study.records[-1].body.transfers
    transfers[0] = replace(transfers[0], vested=2 * transfers[0].vested)
    assert f"no audit of {transfers[0].key} can vest" in " ".join(list_problems(study))


def test_two_accounts_never_audit_one_update_at_once():
    ledger, target = VestingLedger(), build_target(1)
    ledger.settle_round(1, SEED, [Award(target, 100)], [], [], separate_keys={KEY})
    add_awards(ledger, {1: 30})  # as a refund with that sample does
    assert ledger.sum_amounts_by_key() == {KEY: 130}
    for number, expected_amount in [(2, 100), (3, 30)]:
        (account_id,) = list_queue(ledger, number)
        ledger.start_audits([account_id])
        (transfer,) = ledger.settle_round(number, SEED, [], [AuditResult(target, True)], [])
        assert transfer.vested == expected_amount


def test_refunds_do_not_end_separate_audits():
    study, works = create_study(8), dict.fromkeys(KEYS[:14], HONEST_WORK)
    study.run_round(works | dict.fromkeys(KEYS[14:], FALSE_WORK))
    for _ in range(7):
        study.run_round(works)
    study.run_remaining_audits()
    assert any(record.header.refunded_amount for record in study.records[:4])
    audits = [item for record in study.records for item in record.body.audits]
    assert len({audit.target for audit in audits if audit.is_passed}) == 8 * len(works)
    assert list_problems(study) == []


def test_deferred_noise_does_not_vest_with_a_later_honest_claim():
    noise = DIVERGED_COPY._replace(gain_ratio=0.1)
    study = run_deferred_rounds([], replays_per_validator=8, reference_workers=())
    study.pool.offline = set(study.pool.validator_keys[:3])  # so that no audit ends in between
    for work in (noise, DIVERGED_WORK):
        study.run_round(dict.fromkeys(KEYS[:16], work))
    study.pool.offline = set()
    study.run_remaining_audits()
    assert study.vested_amounts <= sum_earned(study.records[1:2])
    assert list_problems(study) == []
