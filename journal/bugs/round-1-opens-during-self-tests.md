# Round 1 opened while the validators were in their self-test

- **Found by:** a tester who did not write the code.
- **How it showed:** Right after `up`, the alert said that 3 of 3 validators were not connected and had to be restarted. Round 1 passed without them.
- **Cause:** Round 1 opened with the first log record, and a validator did not identify itself before its first round.
- **Fix:** A starting validator says so in [heartbeats](../validator-heartbeats.md), and the first log record starts a wait that a later entry ends. Pausing the pool instead would have needed no entry, but the automatic resume would undo an operator's pause.
- **Cost:** A dead validator delays round 1 by 20 s (under `up`, the first heartbeat took 5 s), and one that never finishes its self-test by `validator_start_timeout_s`.
- **Test:** `tests/validator/test_first_round.py`
