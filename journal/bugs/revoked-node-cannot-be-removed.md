# A running storage node with a revoked token could not be removed

- **Found by:** a tester who did not write the code.
- **How it showed:** Each `remove-storage` after `rotate-token` failed with "has pending repairs".
- **Cause:** The check waited for the removed node's own repairs, which need its token.
- **Fix:** A removed node without a coordinator is not awaited. The other nodes' repairs and the quorum are
  still checked.
- **Cost:** None.
- **Test:** `tests/operations/test_command_checks.py::test_running_node_with_a_revoked_token_can_be_removed`
