# Eight wrong or missing statements of the dashboard and `status`

**Found by** a tester who did not write the code, in Chromium.

| Symptom | Cause | Fix |
|---|---|---|
| An alert named the healthy validator of a blocked round, and the abandoned round showed 0 answers for it. | It owed a leaf that had no gradient yet. Only finished tasks count answers. | Tasks without inputs are ignored. An abandoned round shows who reported, by the rule of `abandon-round`. |
| No alert for a killed validator, or for audits without validators. | Only a delayed round named validators. | An alert names those that no coordinator has a stream or a recent poll of. `status` prints all errors. |
| A missed round had no row. | Rows came from ledger entries. | The last ten rounds have a row, as in `rewards`. |
| A stake below the minimum was "staked". | The page and `pool validators` did not read the minimum. | Both do. |
| A reward included a refund. | The ledger entry adds them. | Two columns. |
| The warning about stale data was off screen. | It scrolled with the page. | It is sticky. |
| "No final round yet", "not final", "Earned" and "Vested" were untrue. | One text covered several cases. | "Unknown key", "lost in a restore", "Balance", "Vested, of any round". |

**Cost.** Not measured: while alerts are read, one more request per second to each peer. A paused validator is reported only once its
stream times out, after 30 s.

**Tests.** `tests/coordinator/test_dashboard_statements.py`; the refund, unknown key and lost round are in `test_dashboard.py`.
