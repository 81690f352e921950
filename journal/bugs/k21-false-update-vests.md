# K21: a false update vests unsampled (open)

- **Found by:** a review of the code and the journal.
- **How it showed:** Of 60 simulated keys that cheated in one round of eight, 42 vested more than their honest
  updates earned.
- **Cause:** One sampled replay releases the pay of several updates.
- **Fix:** Not attempted yet.
- **Test:** Expected to fail:
  `tests/protocol/test_open_pay_bugs.py::test_no_key_vests_more_than_its_honest_updates_earned`
