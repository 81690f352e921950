# Warm-ups filled a slow link when the reveal window opened

- **Found by:** a tester who did not write the code, by reading; it then showed in a run at twice the links' capacity.
- **How it showed:** Uploads got 1.4 kB/s in their first 5 s, clients moved, and 6 of 138 were late.
- **Cause:** Twenty new connections from peers each sent a whole update, 6 s of a 24 Mbit/s link. Those bytes were no load to the node, so it admitted every upload and credited none.
- **Fix:** A node's warm-ups of copies take at most 0.6 s of the declared rate, which changes nothing at 1 Gbit/s with three hosts. Their bytes count toward a full link.
- **Test:** `test_warmups_of_copies_fit_the_link` in `tests/storage/test_warmup.py`.
