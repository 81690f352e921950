# With a shard size, `init` left a small pool's audits too small

- **Found by:** a tester who did not write the code.
- **How it showed:** After `init --set shard_sequence_count=32`, three validators replayed none of 10 workers, and merged a false update.
- **Cause:** `init` raised `replays_per_validator` only where it also chose the shard.
- **Fix:** It does so unless that parameter is given.
- **Cost:** Up to 11 replays per validator instead of 8; not measured.
- **Test:** `tests/operations/test_init.py::test_init_records_the_options_and_keeps_private_files_private`
