# After a backup's restore, no step brought the models to other machines

- **Found by:** a tester who did not write the code.
- **How it showed:** The restored pool ran empty rounds.
- **Cause:** The restore put the models into the operator's `public/`, which only a storage node in that directory serves.
- **Fix:** `pool resume` and `pool rebuild` upload each file in `public/` that storage lacks, if the log names it. Other files there can be of a
  cancelled addition.
- **Cost:** One request of one byte for each file in `public/`, and all headers if one is missing: 19 ms in a small pool.
- **Test:** `tests/operations/test_restored_models.py`
