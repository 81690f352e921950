# After a restore, an empty coordinator could start the log from genesis

- **Found by:** a tester who did not write the code, as a lead.
- **How it showed:** Only in a test with scripted peers: an empty replica appended the first record although a peer had not answered.
- **Cause:** A peer that was silent for 1 s counted as having no restored database. A database of an earlier restore was not compared with the peers at all.
- **Fix:** The first record needs a majority with the same restored state, or the answer of every coordinator that it holds no other.
- **Cost:** A new pool does not start while the coordinators cannot reach each other's API; `/healthz` says so.
- **Test:** `tests/coordinator/test_catch_up.py::test_first_record_needs_the_state_of_the_peers`
