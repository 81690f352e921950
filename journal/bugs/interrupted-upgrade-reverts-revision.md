# An interrupted and repeated upgrade ended with scoring revision 1

Version 5 has no scoring revisions, so the code and its test are gone. The rest of this file describes version 4.

- **Found by:** a tester who did not write the code.
- **How it showed:** The next `pool apply` printed `revision: 2 -> None`.
- **Cause:** The upgrade wrote the revision to `pool.toml` only if the log lacked it, and it writes the log first.
- **Fix:** It does so if either lacks it.
- **Cost:** None.
- **Test:** Removed in 3508891, with `scoring.revision`.
