# No round opened while the writer was cut from storage and its peers' uploads were slow

- **Found by:** a tester who did not write the code.
- **How it showed:** With the writer cut off and archive writes of 4 s, no round opened for 45 s. In the test, two rounds did not end in 120 s.
- **Cause:** The writer gave each peer 3 s to upload a head for it, and asked again only after its own next attempt had failed, which takes 15 s on a silent link.
- **Fix:** A task per peer asks while the writer's uploads fail, beside those uploads, and waits up to 60 s. A silent peer thus delays neither the other one nor the writer's own recovery.
- **Cost:** During such a cut, all peers upload each head instead of one.
- **Test:** `tests/operations/test_archived_log.py::test_writer_without_storage_ends_rounds_through_a_slow_peer`
