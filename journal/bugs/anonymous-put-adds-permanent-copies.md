# Restoring an intact update adds lasting copies (open)

- **Found by:** a tester who did not write the code.
- **How it showed:** Anonymous uploads of a final round's update to six hosts left 4 and 6 copies instead of 3.
- **Cause:** A reveal stays in its node's copyset, and a restore goes to the rendezvous nodes of its digest. Each group keeps
  `replica_count` copies, so the total is at most twice that, until retention or the archive removes them.
- **Fix:** Not attempted. No record names the copyset, so a node would have to ask all others, and then delete a confirmed
  copy on their word. That risks more than the disk space that it saves.
- **Test:** Expected to fail: `tests/storage/test_open_storage_bugs.py`
