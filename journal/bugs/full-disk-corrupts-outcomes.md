# A full disk corrupted `outcomes.jsonl`

- **Found by:** a tester who did not write the code.
- **How it showed:** The retry appended its line to a fragment.
- **Cause:** Appends ignored an incomplete last line, also in a validator's files.
- **Fix:** `append_whole_line` removes the fragment. An outcome is written once, and fsynced before the saved
  submission is deleted.
- **Cost:** One read of the file and one fsync per round.
- **Test:** `tests/worker/test_state.py`
