# A cached update hid the loss of its file

- **Found by:** the test suite, once updates of up to 128 KiB were kept in memory.
- **Effect:** A small pool never fills the cache, so reads and `verify` succeeded after the file was gone, and no read started a repair.
- **Fix:** A storage node clears the cache when a round becomes final.
- **Test:** `test_lost_update_fails_verification_unless_only_records_are_checked` in `tests/operations/test_final_rounds.py`.
