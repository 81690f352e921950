"""Which uploads may end after the reveal deadline, and for how long the seal waits for them."""

import pytest

from hearthline.protocol.parameters import Parameters
from hearthline.storage.allowances import UploadAllowances, UploadStart, UploadTick

DEADLINE_MS, KEY, PARAMETERS = 60_000, (1, "worker"), Parameters()
SEND_BY_MS = DEADLINE_MS - PARAMETERS.failover_ms
LINK = {"link_bytes_per_s": 100_000}
FULL_RATE = PARAMETERS.storage_bytes_per_s


class Node:
    """Has one upload of `total_size` bytes, whose request arrived at `start_ms`."""

    def __init__(self, start_ms, total_size=2**50, is_checked=True):
        self.allowances, self.now_ms, self.size = UploadAllowances(), start_ms, 0
        self.allowances.process_tick(UploadTick(), start_ms, DEADLINE_MS, PARAMETERS)
        self.allowances.open_upload(KEY, total_size, start_ms)
        if is_checked:
            self.allowances.confirm_upload(KEY)

    def run_until(self, end_ms, bytes_per_s=0, other_bytes_per_s=0, restart_size=2**60, **faults):
        while self.now_ms < end_ms:
            self.now_ms += 100
            self.size += bytes_per_s // 10
            if bytes_per_s:
                self.allowances.record_progress(KEY, self.size % restart_size, self.now_ms)
            self.allowances.record_bytes(other_bytes_per_s // 10)
            self.allowances.process_tick(UploadTick(**faults), self.now_ms, DEADLINE_MS, PARAMETERS)

    def find_expiry_ms(self, *rates, may_be_late=False, **faults):
        """Return for how long past the deadline the upload holds the seal."""
        self.run_until(DEADLINE_MS + 100, *rates, **faults)
        while self.allowances.list_pending_uploads():
            assert may_be_late or self.allowances.get_stamp_ms(KEY, self.now_ms) == DEADLINE_MS
            self.run_until(self.now_ms + 100, *rates, **faults)
        assert self.allowances.get_stamp_ms(KEY, self.now_ms) == self.now_ms
        return self.now_ms - 100 - DEADLINE_MS

    def finish_upload(self):
        """Return whether a last byte that arrives now is timely."""
        self.allowances.record_progress(KEY, self.size + 1, self.now_ms)
        self.allowances.finish_upload(KEY, self.now_ms)
        return self.allowances.get_stamp_ms(KEY, self.now_ms) <= DEADLINE_MS


@pytest.mark.parametrize("other_rate", [0, FULL_RATE * 7 // 10])
def test_upload_has_no_allowance_without_a_fault_or_a_full_link(other_rate):
    assert Node(SEND_BY_MS).find_expiry_ms(FULL_RATE // 20, other_rate) == 0


@pytest.mark.parametrize("faults", [LINK, {"grace_ms": 8000}, {"other_bytes_per_s": FULL_RATE}])
@pytest.mark.parametrize("lead_ms", [2000, 0])
def test_upload_that_begins_long_after_send_by_without_asking_has_no_allowance(faults, lead_ms):
    assert Node(DEADLINE_MS - lead_ms).find_expiry_ms(FULL_RATE // 10, **faults) == 0


def test_grace_covers_an_upload_only_while_it_advances():
    assert Node(SEND_BY_MS).find_expiry_ms(1000, grace_ms=8000) == 8000
    (node := Node(SEND_BY_MS)).run_until(SEND_BY_MS + 1000, 1000, grace_ms=8000)
    assert node.find_expiry_ms(grace_ms=8000) == 0


def test_upload_that_keeps_pace_with_a_congested_link_has_a_bounded_allowance():
    assert Node(SEND_BY_MS).find_expiry_ms(20_000, **LINK) == 10 * PARAMETERS.reveal_window_ms


def test_trickle_on_a_congested_link_does_not_hold_the_seal():
    assert Node(SEND_BY_MS).find_expiry_ms(100, **LINK) == 0


@pytest.mark.parametrize(("lead_ms", "max_expiry_ms"), [(5000, 8000), (50_000, 16_000)])
def test_withheld_byte_holds_the_seal_for_at_most_one_backoff(lead_ms, max_expiry_ms):
    """It has credit for 3 s, then a timeout of 13 s, and never more than the link's delay."""
    (node := Node(DEADLINE_MS - lead_ms)).run_until(DEADLINE_MS, 100_000, **LINK)
    assert node.find_expiry_ms(may_be_late=True, **LINK) <= max_expiry_ms


@pytest.mark.parametrize("stall_ms", [5000, 12_000], ids=["retransmission", "resumption"])
def test_upload_keeps_its_allowance_through_a_retransmission_backoff_at_the_recovery(stall_ms):
    (node := Node(DEADLINE_MS - 13_000)).run_until(DEADLINE_MS + 30_000, 1000, 20_000, **LINK)
    node.run_until(node.now_ms + stall_ms)
    assert node.allowances.has_allowance(KEY)  # or its client would not resume
    assert node.finish_upload()


def test_repeated_bytes_of_an_upload_earn_no_allowance():
    """Its first pass takes 10 s, and ends with credit for at most `storage_timeout_ms`."""
    expiry_ms = Node(SEND_BY_MS).find_expiry_ms(
        20_000, may_be_late=True, restart_size=200_000, **LINK
    )
    assert 10_000 <= expiry_ms <= 13_000


@pytest.mark.parametrize("has_log", [True, False])
def test_bytes_without_a_commitment_fill_the_link_only_while_none_can_be_checked(has_log):
    (node := Node(SEND_BY_MS, is_checked=False)).run_until(DEADLINE_MS, FULL_RATE, has_log=has_log)
    assert node.allowances.link.is_full is not has_log


def test_time_on_a_full_link_is_credited_and_no_more():
    (node := Node(SEND_BY_MS)).run_until(DEADLINE_MS + 20_000, FULL_RATE // 20, FULL_RATE)
    assert node.find_expiry_ms(FULL_RATE // 20) == pytest.approx(25_000, abs=1000)


@pytest.mark.parametrize(("bytes_per_s", "is_timely"), [(FULL_RATE // 20, True), (1000, False)])
def test_only_an_upload_that_keeps_pace_with_a_full_link_is_timely(bytes_per_s, is_timely):
    (node := Node(SEND_BY_MS)).run_until(DEADLINE_MS + 10_000, bytes_per_s, FULL_RATE)
    assert node.finish_upload() is is_timely


def test_link_that_is_slower_than_declared_counts_as_full_from_before_its_probes_lagged():
    rates = (FULL_RATE // 40, FULL_RATE // 2)
    (node := Node(SEND_BY_MS - 5000)).run_until(SEND_BY_MS + 2000, *rates)
    node.run_until(DEADLINE_MS, *rates, **LINK)
    node.run_until(DEADLINE_MS + 5000, *rates)  # its probes need not lag all the time
    assert node.find_expiry_ms(rates[0]) == pytest.approx(15_000, abs=1000)


def test_byte_that_is_withheld_on_a_full_link_is_late():
    node = Node(SEND_BY_MS - 2000, FULL_RATE // 10 + 1)
    node.run_until(SEND_BY_MS, FULL_RATE // 20, FULL_RATE)
    node.run_until(DEADLINE_MS + 100, 0, FULL_RATE)
    assert not node.finish_upload()


@pytest.mark.parametrize(
    ("lead_ms", "sending_ms", "is_timely"),
    [(5000, 4000, True), (5000, 5500, False), (1000, 500, True), (-200, 100, False)],
)
def test_queued_upload_is_timely_if_its_own_time_fits(lead_ms, sending_ms, is_timely):
    node = Node(DEADLINE_MS - lead_ms)
    node.allowances.start_wait(KEY, node.now_ms, has_asked=True)
    node.run_until(DEADLINE_MS + 40_000)
    assert node.allowances.has_delayed_uploads() is (lead_ms > 0)
    node.allowances.finish_wait(KEY, node.now_ms)
    node.run_until(node.now_ms + sending_ms, 1000)
    assert node.finish_upload() is is_timely


@pytest.mark.parametrize("has_asked", [False, True], ids=["full-buffer", "queue"])
def test_waits_of_repeated_requests_earn_no_allowance(has_asked):
    node = Node(SEND_BY_MS)
    while node.now_ms <= DEADLINE_MS + 100:
        node.allowances.start_wait(KEY, node.now_ms, has_asked)
        node.run_until(node.now_ms + 100)
        node.allowances.record_progress(KEY, 1000, node.now_ms, is_buffer_full=True)
    assert not node.allowances.list_pending_uploads()


@pytest.mark.parametrize("is_buffer_full", [False, True])
def test_stall_of_the_node_is_credited_only_if_it_has_stopped_the_sender(is_buffer_full):
    (node := Node(SEND_BY_MS)).run_until(DEADLINE_MS - 1000, 1000)
    node.now_ms += 4000
    node.run_until(node.now_ms + 100)
    node.allowances.record_progress(KEY, node.size + 1, node.now_ms, is_buffer_full)
    assert node.finish_upload() is is_buffer_full


@pytest.mark.parametrize(
    ("bytes_per_s", "idle_ms", "has_start"), [(1000, 0, True), (700, 0, False), (3900, 2000, False)]
)
def test_only_an_advancing_upload_that_would_be_timely_can_keep_its_start(
    bytes_per_s, idle_ms, has_start
):
    (node := Node(10_000, 40_000)).run_until(20_000, bytes_per_s)
    node.run_until(20_000 + idle_ms)
    expected = UploadStart(10_000, node.now_ms) if has_start else None
    assert node.allowances.get_start(KEY, node.now_ms) == expected


@pytest.mark.parametrize(
    ("size", "is_queued", "has_start"),
    [(0, False, False), (200, False, False), (1000, False, True), (0, True, True)],
)
def test_new_upload_has_a_start_only_after_the_bytes_of_a_second_or_in_the_queue(
    size, is_queued, has_start
):
    node = Node(10_000, 40_000)
    node.allowances.record_progress(KEY, size, node.now_ms)
    if is_queued:
        node.allowances.start_wait(KEY, node.now_ms, has_asked=True)
    node.run_until(10_100)
    assert (node.allowances.get_start(KEY, node.now_ms) is not None) is has_start


@pytest.mark.parametrize(
    ("issued_ms", "has_node_failed", "expected_ms"),
    [(48_000, True, 40_000), (48_000, False, 0), (30_000, True, 0)],
)
def test_move_is_credited_only_after_a_failure_and_with_a_recent_proof(
    issued_ms, has_node_failed, expected_ms
):
    node = Node(50_000)
    node.allowances.claim_start(KEY, UploadStart(10_000, issued_ms))
    node.allowances.decide_claim(KEY, has_node_failed)
    assert node.find_expiry_ms(1000) == expected_ms


def test_node_credits_only_one_move_of_an_upload():
    node = Node(50_000)
    assert node.allowances.claim_start(KEY, UploadStart(40_000, 49_000))
    node.allowances.decide_claim(KEY, True)
    node.run_until(DEADLINE_MS + 5000)  # its sender is at another node meanwhile
    assert not node.allowances.claim_start(KEY, UploadStart(40_000, node.now_ms))
    assert node.find_expiry_ms(1000) == 4900


def test_slow_sender_keeps_its_wait_in_the_queue_while_others_fill_the_link():
    node = Node(1000)
    node.allowances.start_wait(KEY, node.now_ms, has_asked=True)
    node.run_until(15_000, 0, FULL_RATE)
    node.allowances.finish_wait(KEY, node.now_ms)
    node.run_until(DEADLINE_MS + 13_000, 1000, FULL_RATE)
    assert node.allowances.get_stamp_ms(KEY, node.now_ms) == DEADLINE_MS
    assert node.allowances.get_stamp_ms(KEY, node.now_ms + 1100) > DEADLINE_MS


@pytest.mark.parametrize("is_cut", [True, False], ids=["cut", "stopped-log"])
def test_delayed_upload_is_pending_until_the_log_shows_whether_its_node_was_cut_off(is_cut):
    (node := Node(SEND_BY_MS)).run_until(DEADLINE_MS + 3000, FULL_RATE // 20, FULL_RATE)
    cut_ms = node.now_ms
    node.run_until(cut_ms + 2000)
    node.run_until(cut_ms + 16_000, has_log=False)
    assert node.allowances.list_pending_uploads() == [KEY]
    if is_cut:
        node.allowances.record_cut(cut_ms, node.now_ms)
    node.run_until(node.now_ms + 1000)
    assert bool(node.allowances.list_pending_uploads()) is is_cut
    assert node.finish_upload() is is_cut


@pytest.mark.parametrize("other_rate", [FULL_RATE, 0], ids=["full-link", "idle-link"])
def test_delayed_upload_that_ends_before_its_node_has_the_log_again_gets_the_cut(other_rate):
    """A paused node's kernel receives it, or its connection recovers before that to the log."""
    (node := Node(SEND_BY_MS)).run_until(DEADLINE_MS + 3000, FULL_RATE // 20, other_rate)
    cut_ms, is_delayed = node.now_ms, other_rate > 0
    node.run_until(cut_ms + 2000)
    node.run_until(cut_ms + 10_000, has_log=False)
    for _ in range(2):  # a later gap must not replace that of the cut
        node.run_until(node.now_ms + 100, 1000, has_log=False)
        node.run_until(node.now_ms + 1200, has_log=False)
    assert not node.finish_upload()
    assert bool(node.allowances.list_pending_uploads()) is is_delayed
    node.allowances.record_cut(cut_ms, node.now_ms)
    assert (node.allowances.get_stamp_ms(KEY, node.now_ms) == DEADLINE_MS) is is_delayed


@pytest.mark.parametrize(("burst_ms", "is_kept"), [(300, True), (5000, False)])
def test_only_a_lasting_higher_rate_refutes_a_capacity(burst_ms, is_kept):
    (node := Node(0)).run_until(10_000, FULL_RATE * 3 // 10, **LINK)
    node.run_until(node.now_ms + burst_ms, FULL_RATE * 7 // 10)
    node.run_until(node.now_ms + 30_000, FULL_RATE * 3 // 10)
    assert node.allowances.is_link_full is is_kept


def test_outage_of_the_log_is_not_credited_as_a_cut():
    """The node reconnects 1.5 s after the log's return."""
    (node := Node(SEND_BY_MS)).run_until(DEADLINE_MS - 1500, FULL_RATE // 20, FULL_RATE)
    stop_ms = node.now_ms
    node.run_until(stop_ms + 2000)
    node.run_until(stop_ms + 20_000, has_log=False)
    node.finish_upload()
    node.allowances.record_cut(stop_ms, node.now_ms, uptime_ms=1500)
    assert node.allowances.get_stamp_ms(KEY, node.now_ms) > DEADLINE_MS


@pytest.mark.parametrize(("outage_ms", "is_timely"), [(12_000, False), (2000, True)])
def test_allowance_runs_while_the_pool_time_stands_still(outage_ms, is_timely):
    """A restart of the only coordinator sets the node's estimate of that time back."""
    node = Node(SEND_BY_MS - 4000)
    node.allowances.start_wait(KEY, node.now_ms, has_asked=True)
    node.run_until(SEND_BY_MS)
    node.allowances.finish_wait(KEY, node.now_ms)
    node.run_until(DEADLINE_MS, 1000)
    node.run_until(DEADLINE_MS + outage_ms, 1000, has_log=False)
    node.now_ms = DEADLINE_MS
    node.run_until(DEADLINE_MS + 500, 1000)
    assert node.finish_upload() is is_timely


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="pause-credits-withheld-bytes")
def test_sender_that_stops_trickling_when_its_node_is_paused_is_late():
    (node := Node(SEND_BY_MS)).run_until(DEADLINE_MS - 1500, 10)
    pause_ms, node.now_ms = node.now_ms, node.now_ms + 14_000
    node.allowances.record_cut(pause_ms, node.now_ms, uptime_ms=14_000)
    node.run_until(node.now_ms + 100)
    assert not node.finish_upload()
