# A `settle` that failed after writing its files was never reported

- **Found by:** a tester who did not write the code.
- **How it showed:** Its repetition printed "Nothing to pay", although the ledger counted the amount as paid.
- **Cause:** The JSON file counted as proof of the report, but a request and the output followed it.
- **Fix:** `settlement-N.unreported` exists from before the files are written until the result is printed. While it
  exists, `settle` reports that settlement again, with `is_new` false.
- **Rejected:** Writing the JSON file last. A paid settlement could then lack the file that a restore needs.
- **Cost:** Three fsyncs. A command that is killed just after its output is reported a second time, as not new.
- **Test:** `tests/coordinator/test_settlements.py::test_settlement_is_repeated_until_a_command_has_reported_it`
