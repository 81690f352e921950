# One late key made all keys of its load generator late, and `bench` passed

- **Found by:** a tester who did not write the code, in a large run with a site cut off.
- **How it showed:** 24 workers stayed in the cut site and missed the next cutoff. All 637 honest keys of their load generators then reserved late, and were not merged. The report had neither a violation nor a warning.
- **Cause:** A generator began a round only when all its keys had finished the previous one, and trained only when all had reserved. The checker never looked at an honest key's weight.
- **Fix:** Each key waits only for its own previous round. The generator trains the keys that have a slot shortly after the cutoff, and later ones as they come.
  The rules `honest/*` fail a run in which a key that was in time loses its slot, its pay or its weight ([how they decide](../stricter-checks.md)).
- **Left:** A generator's keys still share one reader of the pool's status, which can be delayed as any one key can.
- **Test:** `tests/bench/test_generator.py` and `tests/bench/test_honest_checks.py`.
