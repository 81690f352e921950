# A short stop of the log made timely reveals of 40 MB late

- **Found by:** a tester who did not write the code.
- **How it showed:** A node had restarted since 30 commits, and the coordinator was paused for 7 s before the deadline. Nearly complete uploads got `overloaded` and began again, and 4-10 were late.
- **Cause:** A node that did not log a commit itself must ask a coordinator about its reveal, and stores at most 1 GiB or 4,096 uploads meanwhile.
- **Fix:** The client sends its commit's receipt in the header `Hearthline-Receipt`. At the limit, the node checks that instead; the round's slots bound such uploads. It costs about 500 bytes per reveal.
- **Test:** `test_unchecked_uploads_are_limited_while_no_coordinator_answers` in `tests/storage/test_reveals.py`.
