# `add-data` failed for good after a restore into a new directory

**Found by** a tester who did not write the code. Every `add-data` ended with a missing file in `held-out/`.

**Cause.** The manual copied the segments' records but not their files, and `add-data` first publishes every
segment that the log lacks.

**Fix.** The manual copies the files too. `add-data` fetches a missing training file from storage, and
withdraws a segment that still lacks a file. Its record stays, so its documents are never held out again.
Doing this in `restore` would not help a pool that is already restored.

**Cost.** Without the training file, only whole documents of that segment are recognized as public, not
passages.

**Test.** `tests/operations/test_lost_segments.py`.
