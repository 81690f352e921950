# `verify` pays an answer that the operator's validator has copied (open)

- **Found by:** [mutating records](../record-mutations.md).
- **How it shows:** The operator signs another validator's answer with its own validator's key, and adds it to a real task as that of a backup. The copy is paid.
- **Cause:** Timing decides how many backups a task draws, and a late assignee can answer beside its replacement. An honest round can therefore have the same record.
- **Bounds:** A vote needs a majority of all that it claims to have drawn, and an audit or a gradient needs its lead. A leaf has no such bound, since it locks on a prefix of its draws.
- **Tried on paper:** Paying only the answers that a task needed would take the pay of honest backups, and the operator could still replace an answer with its own.
  It also needs no forged record: its scheduler can really draw that validator.
- **Test:** `tests/operations/test_forged_audits.py::test_copied_replay_of_an_undrawn_validator_is_refused`, an expected failure.
