# Without reference workers, one key's false row gains keep the shard test off

- **Found by:** a tester who did not write the code.
- **How it showed:** One of four vetted keys trained honestly, but declared -2^31 for two rows. The reference's spread grew fivefold, and honest newcomers were deferred in 5-8 of 8 rounds.
- **Cause:** The reference averaged the declared spreads of replayed updates, but a replay covers only an update's values.
- **Fix:** Of replayed updates, the spread is a median like the excess, and both need three keys. With fewer they stay as they are.
- **Cost:** In a pool with under three workers and no reference worker, the two go stale. Its rounds are covered, so replays decide every update anyway.
- **Test:** `tests/protocol/test_scoring.py::test_one_replayed_key_does_not_move_the_reference_with_false_row_gains`.
