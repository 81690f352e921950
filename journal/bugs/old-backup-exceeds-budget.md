# An upgrade after a restore forgot later settlements

**Found by** a tester who did not write the code. Settlements paid 3,456,842,986 under a `total_budget` of
2,799,999,995.

**Cause.** The restore of a 0.1.0 backup added the pay for lost rounds to `spent_amount`. `pool upgrade` then
replaced that with the sum of the stored headers.

**Fix.** The upgrade adds both.

**The same effect elsewhere.** One history awards the budget and is backed up unpaid; an older backup is
restored, and awards and pays the budget to other keys; then the newer backup is restored. Both debts are
real, and settlements paid 5,572,610,310 of 4,000,000,000. No accounting can decide that, so `settle` refuses
to exceed `total_budget` in a restored pool.

**Cost.** After such a restore, nobody is paid until the operator raises the budget.

**Test.** `test_upgrade_of_a_restored_backup_keeps_lost_payments_and_honors_update_rms` in
`tests/operations/test_compatibility.py`; `test_two_histories_cannot_both_be_paid_from_one_budget` in
`tests/operations/test_restore_sequences.py`.
