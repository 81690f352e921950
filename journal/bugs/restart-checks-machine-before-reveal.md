# A restarted worker revealed too late

- **Found by:** a tester who did not write the code.
- **How it showed:** Back 3 s before the deadline, it first loaded the model and ran the known answer.
- **Cause:** `join_pool` did both before anything could resume.
- **Fix:** `join_pool` starts the delivery of a saved submission first, and loads the model in a thread.
- **Cost:** None.
- **Test:** `tests/system/test_worker.py::test_saved_update_is_revealed_before_the_base_model_is_loaded`
