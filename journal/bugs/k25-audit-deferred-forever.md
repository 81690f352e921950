# A stalled audit was deferred without limit or notice

**Found by** a review of the code. Successive stalls deferred an audit by 3, 9, 27, 81, 243 and 729 rounds,
and all later pay of its key waited.

**Cause.** The backoff had no limit, and nothing told the operator.

**Fix.** From version 4, the limit is 27 rounds. After two stalls, `status` and the alerts name the round and
the remedies. A timeout must not vest, forfeit or draw again, because colluders answer without the model.

**Cost.** A hopeless audit takes its auditors' share of the budget every 27 rounds.

**Test.** The two tests of stalled audits in `tests/protocol/test_waivers.py`.
