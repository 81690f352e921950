# A restarted worker could not reveal while its coordinator, or the log, was down

- **Found by:** two testers who did not write the code.
- **How it showed:** A worker was back 30-42 s before the reveal deadline, and earned nothing.
- **Cause:** Its directory kept no URL, and its delivery began only after five calls to a coordinator and a second commit receipt.
- **Fix:** Workers and validators keep the authenticated description in `pool.json`, and add its coordinators if the given URLs are silent for 2 s. A saved submission starts from its storage nodes after 1.5 s, and reveals once a signed status shows the commits as closed. Nothing new is signed before a coordinator has been authenticated. The dashboard's command names all coordinators.
- **Tests:** `tests/storage/test_worker_restart.py`.
