# A signal during a node's start did not exit with 0

**Found by** a tester who did not write the code. While PyTorch loaded, SIGTERM killed a worker and SIGINT
gave 130.

**Cause.** The handlers were installed with the event loop, after the imports.

**Fix.** The four node commands exit with 0 on a signal until then.

**Cost.** None.

**Test.** `tests/cli/test_node_signals.py`.
