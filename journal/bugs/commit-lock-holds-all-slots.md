# One key's repetitions held all commit slots

- **Found by:** a tester who did not write the code.
- **How it showed:** With 1,060 copies of one commit open at each node, 9 of 50 timely commits became late.
- **Cause:** Repetitions wait for their key's lock, and each held one of the 1,024 slots for forwarded commits meanwhile.
- **Fix:** Repetitions have their own slots. A limit per key would not do, since keys are free.
- **Cost:** A node holds up to twice as many commits; not measured.
- **Test:** `tests/storage/test_repeated_commits.py`
