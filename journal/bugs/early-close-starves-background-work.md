# Rounds that close early stop all repair, scrubbing, retention and archiving

- **Found by:** a review of 0.5.0, and two testers who did not write the code.
- **How it showed:** With the default windows and workers that commit within 30 s, a replaced disk was still empty six rounds later, and expired updates were still served.
- **Cause:** Background work waited `min(30 s, commit_window_ms / 10)` after each final round, and then ran only in the commit phase. That phase can close after 21 s.
  Every test pool had early closing off, and checked copies only after its last round.
- **Fix:** `storage/idle_time.py` derives the idle time from the measured phases of the last round. [The options](../background-work.md).
- **Test:** `tests/storage/test_idle_time.py`.
