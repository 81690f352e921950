# A removed storage node refused a timely commit with 401

- **Found by:** a tester who did not write the code.
- **How it showed:** After `remove-storage`, the running node answered a commit with `unauthorized`. A client written from the manual lost its round.
- **Cause:** The node passed on the coordinators' refusal of its own token. Only reveals and sums converted it.
- **Fix:** Every request that a node forwards gets `unavailable` instead, which clients repeat elsewhere.
- **Cost:** None.
- **Test:** `tests/storage/test_tokens.py::test_rotation_revokes_the_token_and_the_peer_token_without_failing_a_worker`
