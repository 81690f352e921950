# A restore from the archive omitted the settlement files

- **Found by:** a tester who did not write the code.
- **How it showed:** `settle` then wrote only the last one. The next restore of a backup refused the gap, and no node was left to export the others.
- **Cause:** The archived settlements went only into the database.
- **Fix:** The restore writes every missing JSON file, and marks the last as unreported. `settle` fills gaps too, for a second directory and for one
  that release 0.5.0 restored.
- **Test:** `tests/operations/test_restored_directory.py::test_settlements_and_their_transfer_ids_are_restored` and the one after it
