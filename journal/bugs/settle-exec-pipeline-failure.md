# A failed payment in a pipeline was recorded as paid

- **Found by:** a tester who did not write the code, from another project's report of the same mistake.
- **How it showed:** `settle --exec 'sh pay.sh | tee -a log'` printed `Paid by the transfer Sending settlement 1`, although the script had failed.
- **Cause:** A shell reports the exit code of its last program. `pay.sh > log; tail -n 1 log` had the same effect.
- **Fix:** `settle` and `watch` run the command in `bash -e -o pipefail`.
- **Cost:** `--exec` needs bash. A command that ignores a failure on purpose needs `|| true`.
- **Test:** `tests/coordinator/test_payment_commands.py::test_failure_of_any_program_leaves_the_payment_open`
- **Follow-up:** A second tester noted that `bash -e` ignores a failure in `echo "id-$(pay)"`. An `ERR` trap in subshells now ends the command. `pay && log; echo id` still succeeds, since the shell counts a tested failure as handled.
