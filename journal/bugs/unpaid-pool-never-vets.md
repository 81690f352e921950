# A pool without rewards stopped vetting

- **Found by:** a tester who did not write the code.
- **How it showed:** With `round_reward=0` and three validators, round 1 vetted 12 of 16 honest keys. The other four were never audited, and so never merged.
- **Cause:** Only an amount got an account, and only an account got an audit.
- **Fix:** An unvetted key's full shard that has credit and earns nothing gets a claim of 0, unless the key already awaits an audit.
- **Test:** `test_keys_are_vetted_although_their_updates_earn_nothing` in `tests/protocol/test_round_cost.py`.
