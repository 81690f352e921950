# A pool trained and paid a round after it had reached `target_loss`

- **Found by:** a tester who did not write the code.
- **How it showed:** `status` showed a loss below the target, yet another round trained. That round can also end with a model above the target.
- **Cause:** A header has the loss of its round's starting model. Validators reported the latest model's loss only in heartbeats, which the state machine never saw.
- **Fix:** With `target_loss` set, no round opens until the writer has logged the loss on which the evaluators agree. After 60 s and two evaluations' time without one, the round opens as before.
- **Cost:** Such a pool waits for one download, one evaluation and the heartbeats after each round. The plateau rule still uses the headers, and so counts from one round later.
- **Tests:** `test_no_round_trains_before_the_latest_model_is_compared_with_target_loss` in `tests/protocol/test_stopping.py`, and `test_agreed_loss_of_the_latest_model_reaches_target_loss` in `tests/coordinator/test_validator_heartbeats.py`.
