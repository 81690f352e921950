# A fault run started a replaced coordinator with its old address

- **Found by:** the full test suite, in one of several runs of `test_partial_cuts_hung_disks_and_replacements`.
- **How it showed:** The replacement could not bind `supervisor_url`, which still had the destroyed host's address.
- **Cause:** Inferred from that address; the run was not reproduced. The harness edited `pool.toml` while its own `pool add-storage` was between
  reading and replacing that file. Commands exclude each other with `config.lock`, but the harness's edit took no lock.
- **Fix:** The harness takes that lock. Faults, limits and seeds are unchanged. The manual says not to edit the file while a command runs.
- **Cost:** A replacement waits for the end of a running command.
- **Test:** `tests/faults/test_pool_operator.py`
