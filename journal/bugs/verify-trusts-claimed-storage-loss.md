# `verify` trusts the operator about which files a restore lost (open)

- **Found by:** a reviewer who did not write the code, in the manual's list of limits.
- **How it shows:** The pool reports a `storage_loss_round`, and serves no update of a round up to it. `verify` prints "model not recomputed", and exits with 0. Release 0.5.0 exited with 5.
- **Cause:** [An honestly restored pool must not fail](verify-fails-restored-pool.md), and it gives the same answers.
- **Options considered:** A signature on the number adds nothing, since the operator has the key. Requiring skipped round numbers after it fails a backup's restore that skipped none, and the operator can skip rounds at will. Failing every such round brings the earlier bug back.
- **Until then:** Require `is_model_checked` in the output of `verify --json`, and verify rounds soon after they end.
- **Test:** `tests/operations/test_final_rounds.py::test_withheld_updates_do_not_verify_as_lost_in_a_restore` is expected to fail.
