# A database from before a restore merged lost rounds into the ledger

- **Found by:** a tester who did not write the code.
- **How it showed:** Two healthy coordinators differed by 141,823,922 vested units, and signed different versions of settlement 1.
- **Cause:** A catch-up appended the peer's later rounds to whatever the local database held. Such a database could also be a peer's snapshot source, and count toward trimming.
- **Fix:** Before a catch-up copies anything, the peer must have the same last header and last settlement, and every local payout address and write-off. Otherwise the coordinator exits with the remedy. A restarted coordinator serves nothing from its database until the log has continued it, and reports a durable index only while it is in a quorum. A whole disk is already stopped by its [cluster ID](pre-restore-disk-wins-recovery.md).
- **Other options and wrong guesses:** An identifier in the database would be cheaper to compare, but pools that earlier releases restored have none.
- **Cost:** Two more requests per catch-up. A coordinator that restarts without a quorum no longer serves final rounds.
- **Test:** `tests/coordinator/test_histories.py::test_database_from_before_a_restore_is_refused`, `test_database_is_not_served_before_the_log_confirms_it`
