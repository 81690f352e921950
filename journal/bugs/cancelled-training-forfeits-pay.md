# A retry after a cancelled `train_update` forfeited pay

- **Found by:** a tester who did not write the code.
- **How it showed:** The second call returned wrong values, and the audit failed.
- **Cause:** The cancelled call's thread ran on, on the same network.
- **Fix:** One lock covers every use of the network.
- **Cost:** A retry waits for the setup and one step of the cancelled call.
- **Test:** `tests/system/test_worker.py::test_retry_waits_for_the_thread_of_a_cancelled_training`
