# A sender renewed its allowance by moving between two nodes that were cut from each other

- **Found by:** a tester who did not write the code, before [upload clocks](../upload-clocks.md) were released.
- **How it showed:** A key switched between the two nodes every 7 s, with the latest proof of its start, and sent 100 bytes in a minute. It held the seal, and its reveal counted 62 s late.
- **Cause:** Each node took its failed request to the other for a failure of that node, and credited any number of moves.
- **Fix:** A node credits one move per upload, and none from a peer that it still reaches through a coordinator.
- **Test:** `test_node_credits_only_one_move_of_an_upload` in `tests/storage/test_allowances.py`.
