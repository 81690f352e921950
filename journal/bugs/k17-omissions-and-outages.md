# `verify` cannot see omitted reports or an invented outage (a limit)

**Found by** a review of the code. The holder of the pool key can publish a round without a failed audit or a
dissenting report, with an extension that no outage caused, or as abandoned.

**Fixed in part.** `verify` compared only the reveal deadline with the sum of the extensions. It now recomputes all
deadlines with the state machine's function. It fails a negative extension, a deadline that moved without one, and an
extension that overlaps the next round.

**Why no record can show the rest.** For each forgery, an honest pool with an ordinary fault gives the same record,
and `verify` must pass that pool.

| Forgery | Honest history with the same record |
|---|---|
| An omitted audit | The auditors' reports are lost on their way. The audit stays unfinished, and the pay stays pending. |
| Omitted dissent | That validator's report is lost, and its committee locks after the grace period. |
| An invented extension | The coordinators or storage nodes are paused for that long. |
| An invented abandonment | Reports or the model are lost until the round is overdue. |

More evidence does not help. Signatures of storage nodes are the operator's own. Validators could number their reports
or sign the outages that they see, but a lost report leaves the same gap, and the operator can cause a real outage.

`verify` prints each extension and abandonment as not checked. An omitted audit vests nothing, and a published round cannot be changed later: the next round's committees sign its
digest.

**Cost.** Not measured; a few comparisons per round.

**Test.** In `tests/operations/test_forged_records.py`, the tests of extensions and deadlines.
`test_extension_must_be_trusted` asserts the limit. `test_failed_audit_cannot_be_omitted_with_its_replays` is expected to fail: if validators
kept signed receipts for their reports, as workers do for commits, an omitted report would show. That has not been built.
