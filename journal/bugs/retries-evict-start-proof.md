# Refused connections evicted a worker's start proof

- **Found by:** a tester who did not write the code, in version 6's [upload clocks](../upload-clocks.md).
- **How it showed:** The only storage node was down for about 8 s after the deadline, on a full link. 12-17 of 28 timely reveals were late.
- **Cause:** The client remembered its latest 16 transfers, and each refused connection counted as one.
- **Fix:** It keeps every transfer that sent a byte or has a proof, and forgets the others.
- **Test:** `test_start_proof_outlasts_any_number_of_refused_connections` in `tests/client/test_timely_transfers.py`.
