# Other keys could block the correction of a payout address

- **Found by:** a tester who did not write the code, from reading it.
- **How it showed:** With the 50,000 shared rows in use, a key without vested pay could not replace its address, which would get its
  first pay. The refusal said that the pay would wait.
- **Cause:** The limit treated a replacement like a first address.
- **Fix:** A key with an address can always store four. The refusal of a fifth says that the present address applies.
- **Not built:** Overwriting the key's last row. Coordinators merge these rows from snapshots, and range exports read old ones.
- **Cost:** Keys without vested pay can store 200,000 addresses instead of 50,000 (calculated). With a full table, a key that has
  set four addresses still needs vested pay for the next.
- **Test:** `test_other_keys_cannot_block_the_correction_of_an_address` in `tests/coordinator/test_address_limits.py`
