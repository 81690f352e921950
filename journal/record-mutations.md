# Mutating records

**Problem.** A tester forged pay twice by hand, and `verify` accepted both. Each earlier check had a test for the forgery that its author had in mind.

**Method.** `tests/operations/test_record_mutations.py` takes the last record of three simulated histories: queued audits, samples, and lying validators.
It visits every field, and the first and last item of every list. It changes numbers and flags, and it omits, repeats, reuses and invents items, with any one validator's key.
It then recomputes credits, rewards and totals, and signs. A mutation that changes someone's pay must be refused. Each history takes 5-8 s.

**Result.** All three histories failed before the fixes for [reused audits](bugs/verify-accepts-reused-audit.md) and [invented tasks](bugs/verify-pays-invented-replay.md).
Two kinds are still accepted: an omitted answer, and a [copied one](bugs/verify-pays-copied-answers.md). An honest round can give both.

The test changes one field at a time, except for whole audits. It does not find a forgery that needs two changes, such as a leaf's backup together with its `draw_count`.

## Sums

| Option | Result |
|---|---|
| Bound their number by the updates | Not built. Splits and corrections have no tight bound, and the operator could fill any slack. |
| Record each sum's terms | Not built. A range sum names a digest per bundle, and the operator could still cut every bundle into single updates. |
| **Pay nothing for them** | A sum earned 24-512 tokens, and one replay of 64 sequences of 128 tokens earns 24,576. |

The old pay did not reflect a sum's real cost, which is bandwidth. A validator that skips sums is replaced, as before.
