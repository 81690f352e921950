# An account mixed an unconfirmed round with its predecessor

- **Found by:** a review of the code; a tester who did not write it reproduced it.
- **How it showed:** While a new key's first round became final, `/v1/accounts/KEY` answered `is_vetted: true` with a balance of 0, although one round both vets and pays the key.
- **Cause:** The read takes the standing from the state machine and the amounts from the database, and repeats if a round ends in between. It repeated without a barrier, so it saw a round that the log had not confirmed and the database did not hold.
- **Fix:** Every attempt waits for the barrier.
- **Test:** `tests/coordinator/test_account_reads.py`.
