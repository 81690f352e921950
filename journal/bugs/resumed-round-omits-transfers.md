# A restarted worker omitted transfers from its log

- **Found by:** a tester who did not write the code.
- **How it showed:** No `vested` line for the resumed round.
- **Cause:** The account that was fetched at the start already included that round.
- **Fix:** With a saved submission, the account's transfers from its round on are logged.
- **Cost:** None.
- **Test:** `tests/system/test_worker.py::test_saved_update_is_revealed_before_the_base_model_is_loaded`
