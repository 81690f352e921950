# A coordinator's restart cleared the alert about dead validators

- **Found by:** a tester who did not write the code.
- **How it showed:** In a stopped pool without any running validator, a restarted coordinator had no alert about them.
- **Cause:** A validator identified itself only in an open round. Between rounds, the alert therefore covered only the keys that this process had seen.
- **Fix:** A validator without a stream sends [heartbeats](../validator-heartbeats.md), so every active key without either is reported.
- **Cost:** After a restart, live validators are reported until they reconnect. A dead one can count as running for 10 s.
- **Test:** `tests/coordinator/test_validator_heartbeats.py::test_dead_validators_are_reported_between_rounds_after_a_restart`
