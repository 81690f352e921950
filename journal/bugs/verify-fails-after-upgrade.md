# `verify` failed an honest pool that was upgraded from 0.1.0

**Found by** a tester who did not write the code. It rejected `audited_key_mask` when a worker returned after
four rounds.

**Cause.** The coordinator gave the last paid workers of version 1 a standing, and `verify` started without
any.

**Fix.** Both call `convert_paid_workers`.

**Cost.** None.

**Test.** `test_worker_of_version_1_that_returns_after_four_rounds_verifies` in
`tests/operations/test_forged_records.py`.
