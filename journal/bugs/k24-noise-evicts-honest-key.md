# K24: rejected files evicted honest keys

- **Found by:** a review of the code.
- **How it showed:** Five of eight keys that earned in every round lost their slot.
- **Cause:** Reveals counted toward a full pool, in which only keys with vested pay renew their slot.
- **Fix:** In version 4 only accepted updates count, and a passed audit restores an active key's standing.
- **Cost:** Unaudited forgers renew their slots more often.
- **Test:**
  `tests/protocol/test_admission.py::test_rejected_updates_do_not_evict_keys_that_await_their_first_audit`
