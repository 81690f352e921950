# A cut of 2-3 s lost an upload that would have ended by send-by

- **Found by:** simulated cuts of all storage hosts, with uploads that had at least the retry margin to spare. 5 of 120 rounds lost them; the cuts were too short to move a deadline.
- **Cause:** The client started a second transfer during the cut, and compared the mean rates since each one's start. Only the older mean included the stall, so it dropped the transfer with three times the bytes.
  The halved rate of the survivor then looked late, which started a third. One probe that spanned the cut also stretched the time for which two shared the uplink, from 2 s to 4.6 s.
- **Fix:** A transfer's rate also counts from the end of its silence, and one that is ahead stays for one more probe to show that rate. That comparison is not repeated, and a slow answer does not prolong it.
  Of 80 other rounds with cuts of 1.8-3.3 s and exactly the margin to spare, 4 lost their reveal before, and none does now. Only the simulator has run this.
- **Not a bug:** Seed 7043 of the simulator's random faults drops the only storage node's packets, and stops the log 0.7 s later. No server can tell that from late workers, which is a limit in the README.
- **Test:** `test_cut_that_is_too_short_to_count_*` in `tests/protocol/test_simulated_deadlines.py`.
