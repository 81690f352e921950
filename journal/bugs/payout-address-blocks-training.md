# `--payout-address` kept a new worker from training

- **Found by:** two testers who did not write the code.
- **How it showed:** Beside 800 other newcomers, workers missed five rounds in a row, and each retried three times a second. With 50,000 stored addresses, they exited.
- **Cause:** The worker awaited the address before its first round. Coordinators admit two addresses of unpaid keys per second.
- **Fix:** The address is set beside the rounds. `overloaded` and `pool_full` are repeated after 3-6 s, doubling up to 10 minutes; by then the key has pay, and with it the higher limits. Only an invalid address ends the worker, and never in a committed round. The limits stay, since they bound rows and not keys.
- **Tests:** `tests/worker/test_node.py`.
