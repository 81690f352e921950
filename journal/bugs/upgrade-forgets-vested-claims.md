# An upgraded period does not know what has vested

**Open.** Found by the author of the fix for [refund-from-undiluted-round](refund-from-undiluted-round.md), by reading. A unit test shows it; no pool was run.

Version 5's diluted periods do not record which awards have vested, so `compat/v5/ledger.py` upgrades each claim with a `vested_amount` of 0.
If such a key later fails an audit of an undiluted round, its forfeit counts for the old period. It is then refunded to that period's other keys,
instead of returning to the budget. The excess is at most the key's awards in the period, and no honest key loses pay.

No fix was tried. The key's pending balance bounds its unvested awards, but `verify` upgrades its own ledger from the records, and must reach the same figure.

Test: `tests/compat/test_open_upgrade_bugs.py`.
