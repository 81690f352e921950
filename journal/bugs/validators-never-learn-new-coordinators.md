# Running validators and workers never learned of new coordinators

- **Found by:** a tester who did not write the code.
- **How it showed:** After two of three coordinators were moved, a crash of the third stopped all rounds.
- **Cause:** Clients read the coordinator list only at startup.
- **Fix:** The list changes only when coordinators restart, so a validator reads it again after a lost connection, in the next commit window or pause. Workers keep no such connection, so the signed publication now has `coordinator_urls`.
- **Cost:** One `/v1/pool` request per validator after a coordinator restarts, and the URLs in each publication; not measured.
- **Test:** `tests/validator/test_moved_coordinators.py`, `tests/coordinator/test_published_urls.py`
