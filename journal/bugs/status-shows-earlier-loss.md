# `status` and the dashboard lacked the loss of the latest model

- **Found by:** a tester who did not write the code.
- **How it showed:** A pool that had stopped after round 5 showed 1.0870, the loss before that round, although the round had gained 0.26 nats on its own batch. The dashboard called it the loss "in round 5".
- **Cause:** Only the next round measured a model, and the last one has no next round.
- **Fix:** Validators measure each model after finality, and report it in [heartbeats](../validator-heartbeats.md).
- **Cost:** One model download and one unpaid evaluation for up to 15 validators per model. The figure is not stored, so it is missing if the coordinators restart and most of those validators are gone.
- **Test:** `tests/operations/test_final_rounds.py::test_status_shows_the_loss_of_the_latest_model_although_no_round_follows`
