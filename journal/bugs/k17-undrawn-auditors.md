# `verify` accepted an audit that any validators had signed

**Found by** a review of the code. With six colluding validators, the holder of the pool key could record a pass for
any update, and with nine a failure.

**Cause.** All audits of a round took turns on one sequence of validators, so each audit's share of it depended on
timing. `verify` accepted every validator of the round.

**Fix.** From version 4, an audit draws from one offset of its first round's shuffle, also in later rounds, and the
record names both. `verify` requires the vote's margin over all validators that were drawn before the last signer.
A dissenting auditor whose report was removed therefore still counts against the result.

The draw must stay balanced. Simulated with 300 workers, three seeds and 12 rounds in all; each cell has the most
replays that one validator was assigned in a round (the budget is 8), then the finished audits:

| Validators, absent, failing keys | Shared sequence | Least-drawn offset | And waiting for a validator's share |
|---|---|---|---|
| 30, 0, none | 8; 480 | 8; 480 | 8; 480 |
| 12, 2, none | 8; 104 | 13; 116 | 8; 93 |
| 30, 0, a third | 9; 414 | 10; 414 | 8; 393 |
| 30, 5, a third | 8; 202 | 14; 214 | 8; 207 |
| 100, 15, a third | 8; 759 | 15; 775 | 8; 749 |

The second column broke the flat budget, because replacements fall on the successors of absent validators. In the
third, which was kept, an audit waits a round if its next validator has no replay left. Recording the turns of the
shared sequence was rejected unbuilt: a forger gives each unwanted validator to an invented unfinished audit.

**Limit.** The operator can still try every offset and round. With 100 validators and 15% colluders, the bound of the
vote gives at most 0.3% per round for a first audit, by calculation. Two adjacent colluders, who suffice for a key with
held pay, nearly always exist. `verify` cannot recompute the offset, which depends on the timing of audits that are still
secret. An offset derived from the shard would give up the balance above, and still leave the choice of the round.
A limit on each validator's replays per round would not help, since colluders can sign any round. And whoever holds the pool secret
can tell an ally which of its updates will be audited, which leaves no trace in any record. 
`test_operator_cannot_choose_the_offset_of_an_audit` is expected to fail, since an offset from the committed seed would remove the first choice.

That was tried later in the state machine, with random offsets and idle rounds. It is not kept: the operator knows each round's seed in advance, so an ally can try keys until its shard draws colluders.

| Finished audits per round | Least-drawn offset | One fixed offset | The least drawn of 4 | Of 8 |
|---|---|---|---|---|
| 30 validators | 20 | 13-17 | 14-18 | 16-19 |
| 100 validators | 64 | 46-50 | 50-58 | 56-60 |

**Cost.** Up to 11% fewer audits per round in the table. An unfinished audit keeps its round's validator keys in the
checkpoint. One that is unfinished at the upgrade starts again, and its earlier replays are not paid.

**Test.** `test_audit_needs_its_drawn_auditors` in `tests/operations/test_forged_records.py`. In 90 simulated honest
histories with crashes and with absent, lying and changing validators, all 4,498 audits verified; 1,016 spanned rounds.
