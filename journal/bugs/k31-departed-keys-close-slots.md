# K31: departed keys close an almost empty pool (open)

- **Found by:** a tester who did not write the code.
- **How it showed:** 78-100% of honest newcomers got `pool_full` with at most 60 of 2,296 slots in use.
- **Cause:** Admission slows down to the audit rate, which bounds the pending state.
- **Fix:** Not attempted yet.
- **Test:** Expected to fail:
  `tests/protocol/test_open_pay_bugs.py::test_newcomers_get_a_slot_while_the_pool_has_room`
