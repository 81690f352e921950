# `verify` accepted forged records

**Found by** a review of the code. Nine kinds of record passed that the holder of the pool key had changed,
among them a failed audit turned into a pass.

**Cause.** `verify` restated the ledger's rules as loose bounds, and never compared a sketch, preview or mean
with the updates.

**Fix.** It follows the state machine's own `TrainingProgress`, `RefundLedger` and auditor count, and
recomputes those three.

| Forgery | Now |
|---|---|
| 1. Another sketch for an audited update | Fails, while the update is stored. |
| 2. An omitted failed audit | Fails if its replays remain. Otherwise no record shows it. |
| 3. A first audit with two signers; undrawn auditors | Both fail, [the second](k17-undrawn-auditors.md) from version 4. |
| 4. Any vested amount, or none for a pass | Fails. |
| 5. A penalty without an error; a larger slash | Fails from version 4, unless it cites a discarded task, which is printed. A slash must fit the remaining stake. |
| 6. A shortened baseline | Belongs to the rule that chooses the baseline (K29). |
| 7. An invented extension or abandonment; removed dissent | [No record shows it.](k17-omissions-and-outages.md) |
| 8. Early or withheld refunds, spending over the budget, another mean or preview | Fails. An audit that may have stalled twice excuses an early refund. |
| 9. A start after round 1 | Prints the skipped checks. |

Running `VestingLedger` itself is not possible, because a record omits the round in which an audit opened.
`verify` keeps the set of boundaries that fit a key's transfers so far. One boundary is not enough: one award
that vests whole, and half of two equal ones, give the same transfer.

**Cost.** Not measured: `verify` also downloads each audited update and the record of its round, and a record
holds all answers of its penalized validators.

**Test.** `tests/operations/test_forged_records.py`, and the tests of sketches, votes and skipped checks in
`tests/operations/test_final_rounds.py`.

Of the 1,156 real penalties whose evidence the protocol tests check, the new check rejects none, and reports 67
as not checked.
