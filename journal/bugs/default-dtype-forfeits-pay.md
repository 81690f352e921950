# `torch.set_default_dtype` forfeited pay

- **Found by:** a tester who did not write the code.
- **How it showed:** An update at distance 0.81 from the procedure's was submitted.
- **Cause:** The covariance sketches had the default type, and only the matmul precision was checked after
  joining.
- **Fix:** The sketches are float32. A changed default type, oneDNN switch, precision or global module hook
  repeats the known-answer run, and a change during training raises.
- **Cost:** One known-answer run per change.
- **Test:** `tests/system/test_worker.py::test_default_dtype_does_not_change_an_update`
