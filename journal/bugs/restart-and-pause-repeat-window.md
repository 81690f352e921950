# A restart and a later pause added up to an outage, and two long pauses did not

- **Found by:** a tester who tried to break the fixes. The second part showed while this was fixed.
- **How it showed:** With two of three nodes always up, one restarted and another paused for 4 s. The reveal window grew
  by 24 s, and a late reveal got a receipt.
- **Cause:** One set held the nodes that were unavailable at the moment and those that had lost uploads earlier.
- **Fix:** They are two sets, and each must leave a quorum. A silence loses uploads if it lasts over 10 s, or longer than
  the time that then remains until send-by.
- **Failed attempt:** Only separating the sets assumes that a pause loses nothing. But a worker cancels its upload after
  three probe intervals: 15 s, and down to 3 s near send-by. [The fix for two pauses](sequential-pauses-repeat-window.md) had that flaw.
  The table has the receipts of 12 standard uploads that need 55 s of an 80 s window, in one run each.

  | Faults of two nodes of three | Before | Only two sets | Fixed |
  |---|---|---|---|
  | A restart, then a pause of 18 s | 12 | 6 | 12 |
  | Two pauses of 18 s, 6 s apart | 7 | 8 | 12 |

- **Cost:** Two long silences now repeat the window. So does, as before, a restart with a pause that is long or near the
  deadline: a majority has then lost uploads, and the alternative is a partial round.
- **Test:** `tests/protocol/test_simulated_deadlines.py::test_faults_of_two_minorities_add_up_only_if_they_overlap`

Version 5 has [replaced this rule](../window-closing.md#expectations-that-changed). The tests above are those of the new rule.
