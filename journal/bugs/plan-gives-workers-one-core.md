# `plan` gave a worker one core for a 1.3B model

- **Found by:** a tester who did not write the code.
- **How it showed:** Its default deployment has shards of 586 sequences, which take one core over two hours; the commit window has seven minutes.
- **Cause:** The count was the constant 1. That holds for `init`, which sizes the shard for its own core, but `plan` sizes it from `--evaluation-s`.
- **Fix:** The count follows from the model, the shard and the window: 70 cores by default. `plan` also states the cores that `--evaluation-s` implies for a validator.
- **Cost:** The rate is from one processor, and assumes that cores add up.
- **Test:** `tests/operations/test_plan.py::test_worker_cores_follow_the_model_the_shard_and_the_window`
