# A passing slowdown made the next round's commit late

- **Found by:** a tester who did not write the code.
- **How it showed:** After a pause of 5 s, a worker trained 490 sequences instead of 290, and got `commit_late`.
- **Cause:** One measurement replaced the ratio of the file's time to the steps' time. Its floor was 1, although shared prompts or a second training make it higher.
- **Fix:** The expected ratio is the floor. A higher measurement applies at once, and a lower one only as the median of three rounds.
- **Tests:** `tests/worker/test_timing.py`.
