# After a partial loss of storage, a restore kept a model that no node had

- **Found by:** a tester who did not write the code, by reading it.
- **How it showed:** Two of three hosts were lost with both copies of the latest model. The restore named no loss, and the pool continued from a model that nobody could download.
- **Cause:** The search for a surviving model ran only if no node had an archived head.
- **Fix:** It also runs if the stopped or empty hosts make a write quorum.
- **Cost:** With `--archive-is-current`, a model that only stopped nodes have counts as lost. The restore first asks to start them, and names the model from which it continues.
- **Test:** `tests/operations/test_restore_sources.py::test_model_is_searched_if_a_write_quorum_of_hosts_is_lost`
