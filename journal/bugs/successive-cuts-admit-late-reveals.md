# After cuts of two minorities at different times, late reveals counted

- **Found by:** a tester who did not write the code, with nine storage hosts in three sites.
- **How it showed:** Two sites were cut off for 5 s each, 5 s apart. A reveal at the third that ended 10 s after the deadline was scored.
- **Cause:** A node reported only the end of a cut, so the grace for a cut of most hosts united all nodes that had had any fault in the window.
- **Fix:** A heartbeat names the whole interval, and a grace needs a time at which the cuts and interruptions left no quorum.
- **Test:** `test_cuts_of_two_minorities_give_a_grace_only_if_they_overlap` in `tests/protocol/test_delayed_uploads.py`.
