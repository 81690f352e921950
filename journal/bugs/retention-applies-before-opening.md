# Retention applied before any round opened with it

- **Found by:** a tester who did not write the code.
- **How it showed:** A mistyped and corrected `retention_rounds=1` in a paused pool deleted 9 of 12 updates. A
  lower `replica_count` deleted copies in the same way.
- **Cause:** Between rounds, nodes adopted the next round's parameters for everything.
- **Fix:** Only the parameters of the latest opening permit a deletion. If that round is lost, nothing is
  deleted until the next one opens.
- **Cost:** One request for an opening when a node starts in a pause. A lower retention frees no space until
  the pool resumes.
- **Test:** `tests/storage/test_retention.py::test_setting_deletes_nothing_until_a_round_opens_with_it`
