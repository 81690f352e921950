# Moving the coordinators left none with the held-out files

**Found by** a tester who did not write the code. All three coordinators were moved by the manual's steps, faster than `held-out/` was copied. The next round stayed in `score`, and `status` blamed the validators.

**Cause.** A new coordinator fetched the files in the background, and only from listed peers. Neither a removal nor an alert looked at them.

**Fix.** A coordinator fetches a missing or corrupt file from the archive, and then from its peers. `pool remove-coordinator` waits until a majority of the others has the files of the removed one. An alert names a file that is found nowhere.

The first version asked the peers first. Two new coordinators then shared one slow peer, and the removal waited for over 200 s.

**Tests.** The last three in `tests/coordinator/test_held_out_store.py`.
