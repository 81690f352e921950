# `export --push` refused a repository that 0.5.0 had written

- **Found by:** a tester who did not write the code.
- **How it showed:** With a base model that has `tekken.json` or a processor's configuration, each push failed.
- **Cause:** The fix that protects the owner's files guessed the names of a 0.5.0 export from an incomplete list.
- **Fix:** Each name of the new export counts as written by the old one too.
- **Test:** `tests/operations/test_hub_push.py`.
