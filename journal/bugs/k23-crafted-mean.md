# K23: a crafted mean costs honest keys later pay (open)

- **Found by:** a review of the code and the journal.
- **How it showed:** On a model that one worker had made steep, 2 of 24 honest updates had `no_gain`
  (`../unstable-values.md`).
- **Cause:** A lone update gets the whole step, and loss votes do not bound sensitivity.
- **Fix:** None yet. A small pool now replays such an update first.
- **Failed attempts and wrong guesses:** A model displaced along its direction of highest curvature cost none
  of 24 honest updates their pay.
- **Test:** Expected to fail:
  `tests/protocol/test_open_pay_bugs.py::test_unreplayed_false_update_cannot_supply_a_whole_step`, which shows
  the cause and not the lost pay.
