# Auditors that copy a false sample repeat its result

- **Found by:** the [independent check of certification](../certification-check.md), and then simulated. It is open.
- **How it shows:** Two of 12 validators refuted an honest update. Five others copied that report from the record for the settling audit, and the key failed it. Without them, it passed.
- **Cause:** A later audit uses the sketch seed of the audited round, whose record has both sketches of each sample. So the optimizer state's sketch no longer proves a replay, and a copy earns
  the audit's pay. By the same reasoning, copies would pass a false update that colluders had confirmed. While colluders and copiers together are 15%, the usual bounds hold, but copying saves work.
- **A possible fix:** Sketch the state of a later audit with a new seed. The seed must stay fixed while an audit is carried between rounds, and enter the task, the input digest and `verify`.
- **Test:** `test_auditors_that_copy_a_false_sample_fail_no_honest_key` in `tests/protocol/test_open_pay_bugs.py`, an expected failure.
