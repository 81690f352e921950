# A refused `pool set` changed `pool.toml`

**Found by** a tester who did not write the code. A mistyped `last_waived_round` was refused, and a later
`pool apply` logged it.

**Cause.** `set`, `add-storage` and `rotate-token` wrote the file before the pool had answered. `apply` logged
the storage nodes before the parameters, which the pool could still refuse.

**Fix.** Each command checks first, then logs, then writes the file. Undoing the write after a refusal was
rejected: a command that is killed while it waits undoes nothing.

A review found the same in `pool upgrade --set`, which upgraded before the refusal. It now checks first
(`test_refused_assignment_leaves_the_pool_at_its_version`).

**Cost.** A command that is killed between the log and the file must be repeated.

**Test.** The two `test_refused_` tests in `tests/coordinator/test_operator_commands.py`.
