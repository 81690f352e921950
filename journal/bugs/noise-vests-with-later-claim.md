# Deferred noise vested with the key's next honest claim

- **Found by:** a tester who did not write the code.
- **How it showed:** Three keys sent noise and then an honest update, both deferred. The noise vested in full, although the audit queue was nearly empty.
- **Cause:** Only pending pay got separate audits while the budget had room. A key's claims always shared one, which usually replayed the larger, honest update.
- **Fix:** Claims get separate audits too, while pending and deferred pay together fit into ten rounds. The record says so, and `verify` refuses shared claims where the room is certain.
- **Test:** `test_deferred_noise_does_not_vest_with_a_later_honest_claim` in `tests/protocol/test_separate_audits.py`.
