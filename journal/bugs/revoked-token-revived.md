# `pool apply` revived a revoked storage token

**Found by** a tester who did not write the code.

**Symptom.** After `rotate-token` and `remove-storage`, a new `[[storage]]` table with the same name made the stolen token valid again.
`add-storage` did the same if an outdated `pool.toml` still had the table.

**Cause.** A token derives from a name and a version. Versions were kept from falling only for names that were still in the pool.

**Fix.** Every change of the node list gives an added node at least the pool's `storage_version`, which exceeds every version that
the commands have issued. An added process gets its node's version. Both commands write the result to `pool.toml`.

**Rejected.** Remembering removed names in the log: existing pools have already forgotten theirs.

**Cost.** `pool storage-files` for a new node must follow `pool apply`; files written before it hold an invalid token.

**Test.** `test_node_with_a_former_name_gets_a_new_token` in `tests/coordinator/test_storage_tokens.py`.
