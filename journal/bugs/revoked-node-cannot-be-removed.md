# A running storage node with a revoked token cannot be removed (not a bug)

- **Found by:** a tester who did not write the code.
- **How it showed:** Each `remove-storage` after `rotate-token` failed with "has pending repairs".
- **Cause:** The check waited for the removed node's own repairs, which need its token.
- **Failed attempt:** Not awaiting a disconnected node. Another tester then removed one that held the only copies
  of 10-12 accepted updates, after raising `replica_count` from 1. That was worse, so it was undone. Refusing every
  disconnected node was wrong too: a full one sends no heartbeats, and must stay removable.
- **Now:** The removal is still refused, but the error names the cause and the two remedies: install the new token,
  or stop the node.
- **Cost:** A revoked node that the operator cannot stop stays listed, as down.
- **Test:** `tests/operations/test_command_checks.py::test_node_with_a_revoked_token_can_be_removed_once_it_is_stopped`
