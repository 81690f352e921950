# A worker never left a home that sent the mean slowly

- **Found by:** a tester who did not write the code.
- **How it showed:** After its reveal, the route from a worker's home fell to 80 kbit/s. The worker committed in 0 of the next 4 rounds, and logged nothing.
- **Cause:** The worker reads the mean before its statement, and a body timed out only if no byte arrived.
- **Fix:** [A response that lags](../slow-transfers.md) is also requested from the next node, and the worker moves there if that wins. It then committed in 4 of 4 rounds.
- **Failed attempt:** The first version still missed all four. A node remembered a final round's mean only if a worker had asked it for that mean before finality,
  so the next node answered `not_found`. Nodes now take it from every status, and such a refusal ends the slow download too.
- **Cost:** A worker whose own link is slow downloads from a second node for 1 s, once.
- **Tests:** `tests/client/test_slow_transfers.py`, `tests/storage/test_means.py::test_worker_that_moves_after_finality_gets_the_mean_from_its_new_home`
