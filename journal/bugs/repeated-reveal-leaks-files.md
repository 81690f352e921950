# An update that two nodes received stays on the disks after it has moved to the bucket

- **Found by:** a tester who did not write the code.
- **How it showed:** With four hosts, 13 files of 8 archived updates remained, and no metric showed them.
- **Cause:** A blob that moves to a later location gets a second link, and the index knew only that one.
- **Fix:** The index records the earlier links, also at a start, and a removal deletes them all.
- **Test:** `tests/storage/test_store.py::test_removal_deletes_the_links_of_earlier_locations`.
