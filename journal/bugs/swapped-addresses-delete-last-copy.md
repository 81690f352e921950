# Swapped addresses let a node delete the last copy

- **Found by:** a tester, as a lead from reading the code; the test below reproduced it.
- **How it showed:** With two nodes' URLs exchanged, a node confirmed its surplus copy to itself and deleted
  it.
- **Cause:** A request between nodes did not say which node it was meant for.
- **Fix:** Each request with the peer token names its target in `Hearthline-Node`, and any other node refuses
  it.
- **Cost:** One header.
- **Test:**
  `tests/storage/test_node_changes.py::test_node_does_not_count_its_own_copy_as_that_of_a_swapped_address`
