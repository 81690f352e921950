# A hung read of a held-out file hung the round

- **Found by:** a tester who did not write the code.
- **How it showed:** The round stayed in `score` for the whole fault. `/healthz` answered 200, and the alerts blamed the validators.
- **Cause:** A call on a stream was never repeated while keepalives arrived.
- **Fix:** A call that is 5 s overdue is repeated, once per coordinator. The stalled read fails `/healthz` and raises an alert.
- **Cost:** Under an overload in which all coordinators take that long, each gets such a call. Not measured.
- **Test:** `tests/coordinator/test_hung_disks.py::test_call_that_hangs_in_a_read_is_answered_by_another_coordinator`
