# A restart and a later pause add up to an outage (open)

- **Found by:** a tester who tried to break the fixes.
- **How it showed:** With two of three nodes always up, the reveal window grew by 24 s, and a late reveal got a receipt.
- **Cause:** A node that is down or has just resumed counts together with every earlier restart in the window.
- **Fix:** Not attempted.
- **Test:** Expected to fail: `tests/protocol/test_confirmed_windows.py::test_restart_and_a_later_pause_do_not_add_up`
