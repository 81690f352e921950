# An unwritable storage node blocked the repair of the log archive on the others

- **Found by:** a tester who did not write the code, by reading it.
- **How it showed:** One holder had a full disk, and another had been emptied. Each pass ended at its first object, so neither the emptied node nor a spare host got the others.
- **Cause:** `repair_copies` ended at the first failed write.
- **Fix:** A holder that fails is left out for the rest of the pass, and the next host of the ranking replaces it.
- **Test:** `tests/client/test_archive_writer.py::test_unwritable_holder_does_not_block_the_repair_of_another`
