# The writer marked connected validators as offline

- **Found by:** a tester, as a lead; then reproduced with three coordinators.
- **How it showed:** A validator that had not answered yet, and used another coordinator, was logged as offline. In a small pool, that ends its grace period.
- **Cause:** The writer counted only its own streams. It has none to a validator that polls, cannot reach it, or has not reconnected since its restart.
- **Fix:** It counts polls too, and asks its peers before it logs anyone.
- **Cost:** Two requests a second to each peer while a validator is offline. A polling validator that stops counts as connected for 10 s after its last poll expires.
- **Test:** `tests/coordinator/test_presence.py`
