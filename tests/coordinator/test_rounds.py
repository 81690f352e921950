import asyncio

from msgspec.structs import replace

from hearthline.pool.held_out import decode_held_out_batch
from hearthline.protocol import entries
from hearthline.protocol.crypto import get_public_key, is_signature_valid, sign_message
from hearthline.protocol.messages import LeaveRequest
from hearthline.protocol.records import compute_body_digest, compute_header_digest
from tests.support.refusals import get_refusal_code
from tests.support.synthetic_pool import (
    COVERED_WORKER_COUNT,
    HOUR_MS,
    SPEC,
    build_submission,
    count_useful_updates,
    derive_key,
    wait_for_status,
)


async def test_final_rounds_are_chained_and_equal_after_a_crash(cluster):
    client = cluster.client
    await cluster.run_round()
    await cluster.run_round(COVERED_WORKER_COUNT)
    headers = await client.get_headers()
    records = [await client.get_record(header.round_number) for header in headers]
    assert [record.header for record in records] == headers
    assert [header.previous_digest for header in headers] == [
        cluster.pool.pool_id,
        *map(compute_header_digest, headers[:-1]),
    ]
    assert headers[-1].accepted_count == count_useful_updates(headers[-1]) > 0

    for _ in range(2):
        for record in records:
            number = record.header.round_number
            assert compute_body_digest(record.body) == record.header.body_digest
            assert await client.get_record(number) == record
            assert await client.get_opening(number) == record.body.opening
            assert await client.get_challenge(number) == record.body.challenge
            for update in record.body.updates:
                assert await client.get_update_result(number, update.commit.key) == update
            for validator in record.body.validators:
                assert await client.get_validator_result(number, validator.key) == validator
        cluster.processes.restart_node("coordinator-0")


async def test_retries_return_the_same_receipts_in_every_later_phase(cluster):
    client = cluster.client
    submissions, commit_receipts = await cluster.commit_round(3)
    reveal_entries = [submission.build_entry() for submission in submissions[:2]]
    outcomes = await client.append_entries(reveal_entries)
    for receipt in (*commit_receipts, *(outcome.receipt for outcome in outcomes)):
        assert receipt.key == cluster.pool.genesis.pool_key
        assert is_signature_valid(cluster.pool.pool_id, receipt)

    for advance_pool in (client.get_status, cluster.finish_round, cluster.run_round):
        cluster.processes.restart_node("coordinator-0")
        await advance_pool()
        assert [await client.submit_commit(item.commit) for item in submissions] == commit_receipts
        repeated = await client.append_entries(reveal_entries)
        assert [item.receipt for item in repeated] == [item.receipt for item in outcomes]
        assert (await client.check_reveal(submissions[1].reveal)).receipt == outcomes[1].receipt
        forged = replace(submissions[0].commit, signature=submissions[1].commit.signature)
        assert await get_refusal_code(client.submit_commit(forged)) == "bad_signature"
    assert (await client.check_reveal(submissions[2].reveal)).refusal.code == "reveal_late"


async def test_nothing_is_disclosed_during_the_commit_phase(cluster):
    client = cluster.client
    await cluster.open_round()
    for request in (
        client.get_challenge(1),
        client.get_batch(1, "score"),
        client.get_batch(1, "step"),
        client.get_batch(2, "score"),
        client.get_opening(0),
        client.get_opening(2),
        client.get_header(1),
        client.get_record(1),
        client.get_settlement(1, 1),
    ):
        assert await get_refusal_code(request) == "not_found"


async def test_step_batch_is_disclosed_only_after_the_seal(cluster):
    client, segments = cluster.client, [cluster.pool.genesis.data]
    (submission,), _ = await cluster.commit_round(1)
    number = submission.commit.body.round_number
    await client.append_entries([submission.build_entry()])
    score_tokens = decode_held_out_batch(SPEC, segments, await client.get_batch(number, "score"))
    assert await get_refusal_code(client.get_batch(number, "step")) == "not_found"

    await cluster.finish_round()
    batch_ids = (await client.get_record(number)).body.score_batches
    batches = [await client.get_batch(number, "score", index) for index in range(len(batch_ids))]
    assert tuple((batch.segment_index, batch.batch_index) for batch in batches) == batch_ids
    assert await get_refusal_code(client.get_batch(number, "score", len(batches))) == "not_found"
    step_tokens = decode_held_out_batch(SPEC, segments, await client.get_batch(number, "step"))
    assert (score_tokens != step_tokens).any()


async def test_long_polls_return_when_the_round_opens_and_ends(cluster):
    version = (await cluster.client.get_status()).version
    path = f"/v1/status?after_version={version}&wait_ms=30000"
    status_poll = asyncio.create_task(cluster.client.send_request(path, dict, wait_ms=30_000))
    header_polls = [asyncio.create_task(cluster.client.get_header(1, True)) for _ in range(50)]
    await cluster.run_round()
    assert (await status_poll)["version"] > version
    assert await asyncio.gather(*header_polls) == 50 * [await cluster.client.get_header(1)]


async def test_each_commit_of_a_burst_gets_its_own_outcome(cluster):
    client, pool_id = cluster.client, cluster.pool.pool_id
    opening = await cluster.open_reserved_round(100)

    async def submit_variants(index):
        first, second = (build_submission(pool_id, opening, index, text).commit for text in "ab")
        messages = [replace(second, signature=first.signature), first, first, second]
        return await asyncio.gather(*map(client.submit_commit, messages), return_exceptions=True)

    entry_count = await cluster.read_metric("hearthline_log_entries_total")
    answers = await asyncio.gather(*map(submit_variants, range(100)))
    for index, (forged, first, repeated, second) in enumerate(answers):
        assert forged.code == "bad_signature"
        receipt, error = (second, first) if isinstance(first, Exception) else (first, second)
        assert error.code == "commit_conflict"
        assert repeated == first or repeated.code == first.code
        assert receipt.body.worker == get_public_key(derive_key("worker", index))
        assert is_signature_valid(pool_id, receipt)
    assert await cluster.read_metric("hearthline_log_entries_total") == entry_count + 100


async def test_late_commit_is_refused(cluster):
    (submission,), _ = await cluster.commit_round(1)
    opening = await cluster.client.get_opening(submission.commit.body.round_number)
    late = build_submission(cluster.pool.pool_id, opening, 1)
    assert await get_refusal_code(cluster.client.submit_commit(late.commit)) == "commit_late"
    assert (await cluster.client.check_reveal(late.reveal)).refusal.code == "no_commitment"
    await cluster.finish_round()
    other = build_submission(cluster.pool.pool_id, opening, 0, "other update")
    assert await get_refusal_code(cluster.client.submit_commit(other.commit)) == "commit_late"


async def test_delayed_duplicate_of_an_operator_request_does_not_undo_a_later_one(cluster):
    client, path = cluster.client, "/internal/v1/entries?idempotency_key=first"
    parameters = await client.get_parameters()
    request = [
        entries.SetParameters(replace(parameters, round_reward=1000)),
        entries.RetireValidator("0" * 64),
    ]
    outcomes = await client.send_request(path, list, request)
    assert outcomes[1]["refusal"]["code"] == "not_found"
    await client.append_entries([entries.SetParameters(replace(parameters, round_reward=2000))])
    await cluster.run_round()
    await client.get_headers()  # waits for the checkpoint
    cluster.processes.restart_node("coordinator-0")

    repeated = await client.send_request(path, list, request)
    assert [item["refusal"] for item in repeated] == [item["refusal"] for item in outcomes]
    assert (await client.get_parameters()).round_reward == 2000


async def test_leave_request_retires_only_a_staked_key(cluster):
    client, pool_id, key = cluster.client, cluster.pool.pool_id, cluster.validator_keys[0]
    await client.submit_leave(sign_message(key, pool_id, LeaveRequest(0)))
    entry_count = await cluster.read_metric("hearthline_log_entries_total")
    await client.submit_leave(sign_message(key, pool_id, LeaveRequest(0)))
    unstaked = sign_message(derive_key("unstaked"), pool_id, LeaveRequest(0))
    assert await get_refusal_code(client.submit_leave(unstaked)) == "not_found"
    assert await cluster.read_metric("hearthline_log_entries_total") == entry_count
    await cluster.change_parameters(quorum_size=3)
    assert get_public_key(key) not in (await cluster.open_round()).validators


async def test_one_statement_has_the_header_the_result_and_the_next_opening(cluster):
    (submission,), _ = await cluster.commit_round(1)
    number, client = submission.commit.body.round_number, cluster.create_client("coordinator-0")
    parameters = replace(await client.get_parameters(), commit_window_ms=HOUR_MS)
    await client.append_entries(
        [submission.build_entry(), entries.SetParameters(parameters), entries.SetPaused(False)]
    )
    statement, other_statement, header = await asyncio.gather(
        client.wait_for_statement(number, submission.key),
        client.wait_for_statement(number, "0" * 64),
        cluster.finish_round(),
    )
    assert (statement.header, other_statement.result) == (header, None)
    assert statement.result == await client.get_update_result(number, submission.key)

    await wait_for_status(cluster.client, lambda status: status.round_number > number)
    statement = await client.wait_for_statement(number, submission.key)
    assert statement.status.round_number == number + 1
    opening = await client.get_opening(number + 1)
    assert len(opening.validators) == len(cluster.validator_keys)
    assert statement.next_opening == replace(opening, validators=())
    assert statement.next_opening == await cluster.client.get_worker_opening(number + 1)
