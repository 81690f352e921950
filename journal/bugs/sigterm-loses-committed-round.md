# SIGTERM lost the pay of a committed round

**Trigger.** A service manager stops `hearthline worker` between its commit and its reveal.

**Effect.** The worker exited with 0 and no message. Unless it was restarted before the reveal deadline, the update earned nothing, and the key's next one had no weight.

**Cause.** Every termination signal cancelled the node's task.

**Fix.** SIGTERM and SIGHUP set a stop request. A worker with a saved submission logs that it finishes the round, and waits until that is final, or for 60 s
beyond the reveal deadline. SIGINT stops at once, with a warning. A second SIGTERM does not: systemd signals every process of a unit, and `--processes` passes
the signal on, so each worker gets two. `up` still cancels its workers, since the pool stops with them.

**Test.** `tests/system/test_worker_command.py`, `tests/worker/test_node.py`.

**Cost.** A stop can take the rest of the commit window and the reveal window, about 10 minutes with the longest defaults.
