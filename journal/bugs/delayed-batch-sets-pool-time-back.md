# A delayed batch set the pool time back

- **Found by:** two testers, as a lead. The time fell by 2.5 s after coordinators were paused.
- **Cause:** After an outage, a coordinator adopted the timestamp of the next batch, which may have been created before the outage. The first batch after a pause also slewed the clock by 5% of the pause.
- **Evidence:** Both causes were found by reading, and are reproduced on a real log with a scripted writer. Twelve pauses of real processes did not trigger them: the largest fall was 27 ms before the fix, and 82 ms after it.
- **Fix:** The clock steps back only for a batch that was created after the outage. If that one may be over 1 s old, it steps back only as far as it is certainly ahead. One batch slews by at most 100 ms.
- **Limit:** Clocks of two coordinators still differ by the delay of a batch. When a majority restarts, the time resumes from the log.
- **Cost:** After an outage, a follower serves its first status one batch later: up to 250 ms by default. Not measured.
- **Test:** `tests/coordinator/test_catch_up.py::test_batch_that_an_outage_delayed_does_not_set_the_pool_time_back`, `test_clock.py::test_slew_after_a_long_pause_is_limited`
