# A delayed `add-data` applied after its cancellation

**Found by** a tester who did not write the code. A proxy held the request, the operator interrupted the command, and `withdraw-data` deleted the segment's files. The request then arrived, and no worker could train.

**Cause.** [A request expires](delayed-request-revives-join-token.md) when a later one is applied. A command that finds nothing to change sent none.

**Fix.** `withdraw-data`, `start-job` and the commands that change `pool.toml` first log an empty request, and read the pool after it.

**Test.** `test_command_that_changes_nothing_expires_an_abandoned_request`.
