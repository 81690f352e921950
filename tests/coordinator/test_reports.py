"""Several reports in one request."""

import asyncio

from hearthline.client.coordinator import MAX_REPORTS_PER_REQUEST
from hearthline.client.reports import MAX_ROWS_PER_REQUEST, ReportSender
from hearthline.protocol.crypto import get_public_key, sign_message
from hearthline.protocol.errors import ErrorCode, RefusedError
from hearthline.protocol.messages import Report
from tests.support.refusals import get_refusal_code
from tests.support.synthetic_pool import derive_key


async def test_valid_report_is_logged_once_beside_a_refused_one(cluster):
    await cluster.commit_round(2)
    key, pool_id = cluster.validator_keys[0], cluster.pool.pool_id
    number = (await cluster.client.get_status()).round_number
    task = (await cluster.client.get_feed(number, get_public_key(key), 0)).events[-1]
    valid = sign_message(key, pool_id, Report(number, task.task_id, ((1,),), 0))
    unassigned = sign_message(key, pool_id, Report(number, 999, ((1,),), 0))
    entry_count = await cluster.read_metric("hearthline_log_entries_total")

    request = cluster.client.submit_reports([unassigned, valid, valid])
    assert await get_refusal_code(request) == "not_assigned"
    await cluster.client.submit_reports([valid])
    assert await cluster.read_metric("hearthline_log_entries_total") == entry_count + 1
    request = cluster.client.submit_reports([valid] * (MAX_REPORTS_PER_REQUEST + 1))
    assert await get_refusal_code(request) == "malformed"


async def test_sender_combines_reports_within_the_limits_and_survives_refusals():
    requests = asyncio.Queue()

    class RefusingCoordinator:
        async def submit_reports(self, messages):
            requests.put_nowait([message.body.task_id for message in messages])
            raise RefusedError(ErrorCode.NOT_ASSIGNED, "no seat")

    sender, limit = ReportSender(RefusingCoordinator()), MAX_REPORTS_PER_REQUEST
    for task_id in range(limit + 2):
        rows = ((0,),) * (1 if task_id else MAX_ROWS_PER_REQUEST)
        sender.send_report(sign_message(derive_key("v"), "0" * 64, Report(1, task_id, rows, 0)))
    expected = [[0], list(range(1, limit + 1)), [limit + 1]]
    assert [await requests.get() for _ in expected] == expected
