# One refund ended separate audits

- **Found by:** a tester who tried to break the fix of K21.
- **How it showed:** With at most 43 of 90 allowed audits pending, 8 awards vested unreplayed, and 2 of 9 cheating keys gained.
- **Cause:** A pool with more awards than audits kept sampling while any shared account existed. A refund opens one.
- **Fix:** That rule is removed. Only the number of pending audits decides.
- **Cost:** An overloaded pool's pay waits up to five rounds longer (`k21-false-update-vests.md`).
- **Test:** `tests/protocol/test_separate_audits.py::test_refunds_do_not_end_separate_audits`
