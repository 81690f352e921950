# A single storage host on a slow link refused timely reveals under overload

- **Found by:** a tester who did not write the code, before [upload clocks](../upload-clocks.md) were released.
- **How it showed:** With default settings, no fault and a downlink of 40 Mbit/s, 50 keys sent 1.5 times what the window could carry. 39-43 reveals were late.
- **Cause:** Only probes from peers could reveal a link under an eighth of `storage_bytes_per_s`. A single host has none, so its link never counted as full, and its queue admitted everyone within 1.5 s.
- **Fix:** Below that rate, a single host doubles its queue's limit once per second, from an eighth of the usual start. It takes the rate for its capacity
  if three times the uploads of an earlier second raise it by at most 30%. That rate must exceed 1 Mbit/s and an eighth of the round's peak, so a trickle does not count.
- **What failed:** Applying the rule for a constant rate below the eighth still lost 35 and 39 of 50: packet losses varied the rate by 30%, against the rule's 12%.
  A factor of 2 and a gain of 20% lost none in three runs, but took senders at their own rates for a full link too often: in up to 15 of 60 simulated minutes with random arrivals.
- **Cost:** With the chosen values, that happens in 1-4 of 60, and a sender that is too slow then gets an allowance. Twelve keys can also imitate it on purpose.
  Many slow senders wait longer for their turn, with credit: 4 s for 64 updates of 4.5 MB, by calculation, instead of 1.5 s.
- **Since then:** A [further rule](hidden-bottlenecks-lose-reveals.md) covers fewer than twelve uploads, a proxy and local workers.
- **Tests:** Those with `without_peers` in `tests/storage/test_link_load.py` and `tests/storage/test_upload_queue.py`.
