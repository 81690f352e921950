import asyncio

import pytest

from hearthline.client.failover import Failover
from hearthline.protocol.errors import ErrorCode, HearthlineError, RefusedError
from tests.support.refusals import get_refusal_code

URLS = ["http://a.invalid", "http://b.invalid", "http://c.invalid"]


async def test_silent_and_failing_nodes_are_skipped_and_the_answering_node_is_preferred():
    failover, attempted_urls = Failover(URLS, timeout_s=None), []
    silent_url, failing_url, healthy_url = failover.urls

    async def send_attempt(url):
        attempted_urls.append(url)
        if url == silent_url:
            await asyncio.Event().wait()
        if url == failing_url:
            raise ConnectionResetError
        return "answer"

    for _ in range(2):
        assert await failover.run_request(send_attempt, hedge_delay_s=0.2) == "answer"
    assert attempted_urls[:3] == [silent_url, failing_url, healthy_url]
    assert failover.urls[0] == healthy_url


async def test_slow_attempt_outlives_its_hedges():
    failover, all_attempted = Failover(URLS, timeout_s=None), asyncio.Event()
    slow_url, _, last_url = failover.urls

    async def send_attempt(url):
        if url == last_url:
            all_attempted.set()
        await (all_attempted if url == slow_url else asyncio.Event()).wait()
        return url

    assert await failover.run_request(send_attempt, hedge_delay_s=0.01) == slow_url


async def test_late_answer_of_one_node_does_not_delay_leaving_another(monkeypatch):
    monkeypatch.setattr("hearthline.client.failover._MAX_EXTRA_DELAY_S", 600.0)
    failover = Failover(URLS, timeout_s=30)
    slow_url, silent_url, healthy_url = failover.urls
    failover._adapt_delay(slow_url, excess_s=200)
    failover.demote_url(slow_url)

    async def send_attempt(url):
        if url == silent_url:
            await asyncio.Event().wait()
        return url

    assert await failover.run_request(send_attempt, hedge_delay_s=0.01) == healthy_url


async def test_retryable_refusals_are_retried_until_a_final_one():
    codes = [ErrorCode.COMMIT_LATE, *3 * [ErrorCode.OVERLOADED, ErrorCode.UNAVAILABLE]]

    async def send_attempt(url):
        raise RefusedError(codes.pop(), "refused")

    request = Failover(URLS, timeout_s=None).run_request(send_attempt, hedge_delay_s=60)
    assert await get_refusal_code(request) == "commit_late"


@pytest.mark.parametrize(
    ("hedge_delay_s", "min_delay_s", "max_delay_s"), [(1, 0.25, 0.5), (40, 10, 20)]
)
async def test_backoff_grows_with_the_poll(monkeypatch, hedge_delay_s, min_delay_s, max_delay_s):
    delays_s = []

    async def record_sleep(delay_s):
        delays_s.append(delay_s)

    async def send_attempt(url):
        if len(delays_s) < 15:
            raise ConnectionResetError

    monkeypatch.setattr(asyncio, "sleep", record_sleep)
    await Failover(URLS, timeout_s=None).run_request(send_attempt, hedge_delay_s)
    assert max(delays_s[:3]) <= 0.5
    assert 0.9 * min_delay_s <= delays_s[-1] <= max_delay_s


async def test_timeout_names_the_urls():
    async def send_attempt(url):
        raise ConnectionRefusedError

    with pytest.raises(RefusedError, match=r"unavailable: no coordinator of http://a\.invalid"):
        await Failover(URLS, timeout_s=0.1).run_request(send_attempt, hedge_delay_s=60)


@pytest.mark.parametrize("urls", [[], ["localhost:8000"]])
def test_unusable_urls_are_refused(urls):
    with pytest.raises(HearthlineError, match="URL"):
        Failover(urls, timeout_s=None)
