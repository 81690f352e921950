# A referral to a node that workers cannot reach made timely reveals late

- **Found by:** a tester who did not write the code. No release had it.
- **How it showed:** Workers could not reach one node, and its neighbor had a backlog. Three uploads of 20 s that would have ended by send-by were referred, waited 6 s, and were refused.
- **Cause:** [The probe before a move was removed](../load-balancing.md#a-livelock-on-real-machines). An early upload probes after 3 s, and waits as long for the answer, which suits a home that has just served the worker.
- **Fix:** The first probe after a referral follows after 1 s and waits 1 s, so the move fits into the margin of 5 s. Such a node still looks idle, and costs each referred worker 2 s.
- **Test:** `test_worker_soon_leaves_a_recommended_node_that_it_cannot_reach` in `tests/storage/test_balancing.py`.
