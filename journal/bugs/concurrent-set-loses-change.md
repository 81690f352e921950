# One of two simultaneous `pool set` commands was lost

**Found by** a tester who did not write the code. In 25 trials, 10 acknowledged changes were missing from the
pool, and 2 from `pool.toml`.

**Cause.** Each command read all parameters and logged all of them. The list of storage nodes, `pool.toml` and
`usage-limits.json` were replaced in the same way.

**Fix.** Commands that change `pool.toml` hold a lock from before their first read. A lock cannot cover two
directories, so `SetParameters` and `SetStorageNodes` also carry the value that they replace, and are refused
if it has changed.

**Cost.** Commands in one directory wait for each other; across directories, one must be repeated.

**Test.** The three `test_simultaneous_` tests in `tests/coordinator/test_operator_commands.py`.
