# A corrupt block in the validators' cache forfeited honest pay

- **Found by:** a tester who did not write the code.
- **How it showed:** Three validators that shared a cache replayed the same wrong rows, agreed, and failed honest
  audits. A worker without pending pay logged its failed audit as `vested 0`, at INFO.
- **Cause:** A cached training file was hashed once per process, and its rows skipped the row tree. The log line
  chose its wording by the amount.
- **Fix:** Cached rows are checked against the row tree ([the same fix](corrupt-spill-file-slashes-validator.md)).
  The log line follows the transfer's reason.
- **Cost:** One proof per read; not measured.
- **Test:** `tests/client/test_rows.py::test_cached_file_that_changes_after_its_check_is_not_used`,
  `tests/worker/test_earnings.py::test_failed_audit_without_pending_pay_is_an_error`
