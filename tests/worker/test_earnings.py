"""What a worker concludes from the pool's statements."""

import logging
from types import SimpleNamespace
from unittest.mock import AsyncMock

import pytest
from msgspec.structs import replace
from nacl.signing import SigningKey

from devtools.study.records import build_header
from hearthline.protocol.crypto import get_public_key, sign_message
from hearthline.protocol.errors import HearthlineError
from hearthline.protocol.ledger.accounts import Account, LedgerEntry
from hearthline.protocol.ledger.transfers import Transfer, TransferReason
from hearthline.protocol.messages import HeaderStatement, PayoutAddress
from hearthline.protocol.records import WorkerStatement, compute_header_digest
from hearthline.protocol.scoring.decisions import Standing
from hearthline.worker.connection import check_statement
from hearthline.worker.earnings import EarningsTracker, describe_account

KEY = "a" * 64
STATUS = SimpleNamespace(lost_rounds=())
ACCOUNT = Account(
    key=KEY,
    last_round=4,
    balance=30,
    pending=20,
    vested=10,
    forfeited=0,
    paid=0,
    payout_address=PayoutAddress("address", 1),
    address_sequence_number=1,
    stake=None,
    entries=[],
)


def build_result(reward=0, deferred_reward=0, standing=Standing.UNVETTED):
    return SimpleNamespace(reward=reward, deferred_reward=deferred_reward, standing=standing)


@pytest.fixture
def coordinator(caplog):
    caplog.set_level(logging.INFO)
    return AsyncMock()


async def test_statements_update_the_totals_once_and_without_a_request(coordinator, caplog):
    tracker = EarningsTracker(coordinator, ACCOUNT, STATUS)
    passed = Transfer(KEY, 12, 0, TransferReason.AUDIT_PASSED, 3)
    failed = Transfer(KEY, 0, 22, TransferReason.AUDIT_FAILED, 4)
    for number, transfer in [(5, passed), (5, passed), (6, failed)]:
        statement = WorkerStatement(STATUS, result=build_result(reward=7), transfers=(transfer,))
        await tracker.follow_statement(number, statement)
    assert describe_account(tracker.account) == "balance 22 (pending 0, vested 22, forfeited 22)"
    assert caplog.messages == [
        "round 5: vested 12, because auditors reproduced the update of round 3",
        "round 6: forfeited 22, because auditors did not reproduce the update of round 4",
    ]
    coordinator.get_account.assert_not_called()


@pytest.mark.parametrize(("sequence_count", "expected"), [(64, True), (63, False)])
async def test_passed_audit_of_a_full_shard_vets_the_key_at_once(
    coordinator, sequence_count, expected
):
    tracker = EarningsTracker(coordinator, ACCOUNT, STATUS)
    procedure = SimpleNamespace(shard_sequence_count=64)
    tracker.add_commit(SimpleNamespace(round_number=5, procedure=procedure), sequence_count)
    passed = Transfer(KEY, 7, 0, TransferReason.AUDIT_PASSED, 5)
    await tracker.follow_statement(
        5, WorkerStatement(STATUS, result=build_result(reward=7), transfers=(passed,))
    )
    assert tracker.account.is_vetted == expected


async def test_transfers_of_missed_rounds_are_logged(coordinator, caplog):
    transfer = Transfer(KEY, 20, 0, TransferReason.AUDIT_PASSED, 4)
    entries = [LedgerEntry(6, 0, 0, 0, 20, 0, (transfer,))]
    coordinator.get_account.return_value = replace(
        ACCOUNT, last_round=8, pending=0, entries=entries
    )
    tracker = EarningsTracker(coordinator, ACCOUNT, STATUS)
    await tracker.follow_statement(8, WorkerStatement(STATUS))
    assert tracker.account.pending == 0
    assert "round 6: vested 20" in caplog.text


async def test_round_without_a_statement_is_read_from_the_account(coordinator):
    coordinator.get_account.return_value = replace(ACCOUNT, last_round=5, vested=30)
    tracker = EarningsTracker(coordinator, ACCOUNT, STATUS)
    for number, expected in [(4, 10), (5, 30), (5, 30)]:
        status = SimpleNamespace(lost_rounds=(), final_round_number=number)
        await tracker.follow_final_rounds(status)
        assert tracker.account.vested == expected
    coordinator.get_account.assert_called_once()


async def test_restore_corrects_the_balance_and_reports_the_revoked_address(coordinator, caplog):
    coordinator.get_account.return_value = replace(ACCOUNT, balance=0, payout_address=None)
    tracker = EarningsTracker(coordinator, ACCOUNT, STATUS)
    for _ in range(2):
        await tracker.follow_status(SimpleNamespace(lost_rounds=((3, 9),)))
    assert tracker.account.balance == 0
    assert caplog.text.count("rounds 3 to 9 are lost") == 1
    assert "revoked this key's payout address" in caplog.text


def test_header_needs_the_signature_of_the_pool_for_its_round():
    signing_key = SigningKey(bytes(32))
    genesis = SimpleNamespace(format_version=2, pool_key=get_public_key(signing_key))
    pool = SimpleNamespace(pool_id="b" * 64, genesis=genesis)
    header = build_header(
        SimpleNamespace(round_number=5, step=0, step_losses={}, evaluation_loss=1, updates=[])
    )
    body = HeaderStatement(5, compute_header_digest(header))
    signature = sign_message(signing_key, pool.pool_id, body).signature
    check_statement(pool, 5, WorkerStatement(STATUS, header, signature))
    for number, *fields in [
        (6, header, signature),
        (5, header, None),
        (5, replace(header, step=1), signature),
        (5, replace(header, protocol_version=1), None),
    ]:
        with pytest.raises(HearthlineError, match="is not signed by pool"):
            check_statement(pool, number, WorkerStatement(STATUS, *fields))


@pytest.mark.parametrize("reason", TransferReason)
async def test_every_transfer_reason_is_explained(coordinator, caplog, reason):
    statement = WorkerStatement(STATUS, transfers=(Transfer(KEY, 1, 0, reason, 3),))
    await EarningsTracker(coordinator, ACCOUNT, STATUS).follow_statement(5, statement)
    assert "round 3" in caplog.text


async def test_failed_audit_without_pending_pay_is_an_error(coordinator, caplog):
    transfers = (Transfer(KEY, 0, 0, TransferReason.AUDIT_FAILED, 4),)
    tracker = EarningsTracker(coordinator, ACCOUNT, STATUS)
    await tracker.follow_statement(5, WorkerStatement(STATUS, transfers=transfers))
    assert [record.levelno for record in caplog.records] == [logging.ERROR]
    assert "round 5: forfeited 0, because" in caplog.text


async def test_deferred_pay_enters_the_balance_only_when_it_is_released(coordinator, caplog):
    tracker = EarningsTracker(coordinator, ACCOUNT, STATUS)
    released = Transfer(KEY, 4, 0, TransferReason.AUDIT_PASSED, 5, released=8)
    failed = Transfer(KEY, 0, 24, TransferReason.AUDIT_FAILED, 6)
    for number, result, transfers, expected in [
        (5, build_result(0, 8), (), (30, 20, 8, False)),
        (6, build_result(0, 3, Standing.ELIGIBLE), (released,), (38, 24, 3, True)),
        (7, build_result(0, 3, Standing.ELIGIBLE), (failed,), (14, 0, 0, False)),
    ]:
        statement = WorkerStatement(STATUS, result=result, transfers=transfers)
        await tracker.follow_statement(number, statement)
        account = tracker.account
        assert (account.balance, account.pending, account.deferred, account.is_vetted) == expected
    assert "round 6: released 8 of deferred pay, of which 4 vested" in caplog.text
    coordinator.get_account.assert_not_called()


async def test_expired_claim_leaves_the_totals(coordinator):
    coordinator.get_account.return_value = replace(ACCOUNT, last_round=29)
    tracker = EarningsTracker(coordinator, replace(ACCOUNT, deferred=8), STATUS)
    for number in range(5, 60):
        await tracker.follow_statement(number, WorkerStatement(STATUS))
    assert tracker.account.deferred == 0
    coordinator.get_account.assert_called_once()
