# In a large pool, newcomers' claims expired without a flood

- **Found by:** the developer, in the [study of the state's size](../state-size.md).
- **How it showed:** With 120,000 keys of which 2% fail a test in each round, the ledger reached its 50,000 claims within 25 rounds, mostly with those of vetted keys. From then on, newcomers' claims expired.
- **Cause:** The limit counted every claim, although only those of unproven keys without pending pay can expire.
- **Fix:** It counts only those.
- **Test:** `test_claims_of_vetted_keys_evict_no_newcomers_claim` in `tests/protocol/test_deferred_pay.py`.
