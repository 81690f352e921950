# A proxy's maintenance page ended a worker

- **Found by:** a tester who did not write the code.
- **How it showed:** `ValueError: buffer size must be a multiple of element size`.
- **Cause:** Rows from the home were reshaped without a check of their size.
- **Fix:** A wrong size counts as a fault of that node, and the worker asks the next one.
- **Cost:** None.
- **Test:** `tests/storage/test_homes.py::test_items_of_a_wrong_size_are_requested_again`
