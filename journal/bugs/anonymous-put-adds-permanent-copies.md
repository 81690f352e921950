# Restoring an intact update added lasting copies

- **Found by:** a tester who did not write the code.
- **How it showed:** Anonymous uploads of a final round's update to six hosts left 4 and 6 copies instead of 3.
- **Cause:** A reveal stays in its node's copyset, and a restore went to the rendezvous nodes of its digest. Each group kept
  `replica_count` copies.
- **Fix:** The receiving node asks the live nodes in which copyset they keep the update, and restores it there. The answer only
  selects the directory: all copies are still written, and the usual repair deletes a surplus one after verifying the others.
- **Wrong guess:** That a fix must delete or skip a copy on a peer's word.
- **Cost:** Up to one small request per node and restored update, and up to 1.5 s if no node has the update and one is silent.
  If all holders are down, the update counts as lost, and has both groups of copies after they return.
- **Test:** `tests/storage/test_copysets.py::test_restore_of_an_intact_update_adds_no_lasting_copy`
