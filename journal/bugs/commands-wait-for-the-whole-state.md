# Operator commands failed once the state's upload took 15 s

**Found by** a tester who did not write the code, with 20,000 keys and a storage link of 3.8 Mbit/s. `pool set` exited with 3 three times in a row, although the pool had the new value.

**Cause.** Each command waited for an upload of the whole state, and each retry of the client for a newer one.

**Fix.** A command waits for [the archive's head](../archived-log.md), which has at most 64 kB of records. The state is uploaded once per round, in the background.

**Test.** `test_command_uploads_only_the_end_of_the_log`.
