# One offline validator cut the others' pay by a quarter

- **Found by:** a tester who did not write the code.
- **How it showed:** With one of three validators stopped, the other two earned 69-82% of their usual pay per replay.
- **Cause:** A sample's replays were paid only if most of its auditors agreed. A small pool's sample has two, and an absent one is not replaced.
- **Fix:** The agreeing replays are paid if they are most of the sample's reports. The same run now gives 107%.
- **Rejected:** Paying a lone replay only if it matches the update. An auditor would then lose by exposing a false one, and could compute the match from the update.
- **Its cost:** A lone invented replay is paid once. If it contradicts a true update, the audit of that dispute excludes its author from all samples.
- **Test:** `tests/protocol/test_certification.py::test_replay_is_paid_although_the_other_auditor_of_its_sample_is_absent`.
