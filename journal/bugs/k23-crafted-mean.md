# K23: a crafted mean cost honest keys later pay

In version 5, keys that always cheat [get no weight](../certification.md), and a failed test only [defers](../deferred-pay.md) pay.
`tests/model/test_steep_model.py` publishes such a mean regardless, requires that honest updates then fail a test, and checks that all of them vest.
The rest of this file describes version 4.

- **Found by:** a review of the code and the journal.
- **How it showed:** On a model that one worker had made steep, 2 of 24 honest updates had `no_gain`
  (`../unstable-values.md`). A stronger attack lowers the loss, and makes only rows with many capitals or digits
  sensitive. Of ten next rounds after six such means, three zeroed no honest update, and the others 1 to 15 of 24.
- **Cause:** A false mean gets the whole step, and loss votes do not bound sensitivity.
- **Fix:** In version 4, a pool of any size replays its accepted updates before the merge if the in-round budget covers them. With
  a lone false update, 12-15% colluding and 5% or more absent validators, none of 460 simulated rounds took a step. An owner of more
  accepted keys than that budget covers can still supply the mean: three keys suffice for eight validators with two replays each.
  That rest is `k20-false-updates-get-weight.md`.
- **Failed attempts and wrong guesses:** A step that shrinks with the number of updates was not built: keys are free, so it stops only the
  lone key that the replay stops. I first made all text steep. With gradients 300 times as large, nearly every honest update was still paid, and
  more than before. A mean that cut the next round's pay to a third looked like the effect, but plain further training cut it as much.
- **Cost:** Such a round waits for its replays. For replays of 19 to 38 s and 40 validators, the median was 38 s after the reveal deadline, and 126 s
  (at most 432 s) with a fifth of them silent.
- **Test:** `tests/protocol/test_replayed_rounds.py`. Expected to fail in version 4, and passing now:
  `tests/model/test_steep_model.py::test_honest_updates_are_paid_after_a_crafted_mean`, which showed the lost pay.
  `tests/validator/test_crafted_updates.py` shows on real validators that two keys can get a crafted mean published.
