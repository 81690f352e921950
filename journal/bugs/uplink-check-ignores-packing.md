# A worker whose packed update would be timely never trained

- **Found by:** a tester who did not write the code.
- **How it showed:** It expected an upload of 31.3 s, and its file would have taken 22 s. Workers with a marginal rate also spent 16 s of each commit window on measuring it again.
- **Cause:** The check used the plain size, and remembered only a sufficient rate.
- **Fix:** It uses the size of the last file, at first 0.75 of the plain one if updates are packed. A rate that meets the deadline is kept until a reveal is late.
- **Tests:** `tests/worker/test_uplink.py`.
