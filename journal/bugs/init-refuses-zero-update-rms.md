# `init --set update_rms=0.0` was refused

- **Found by:** a tester who did not write the code.
- **How it showed:** It exited with 1 for a documented value.
- **Cause:** The model options required positive values, and tuning took 0 for unset.
- **Fix:** 0 is kept through tuning, and the int16 scale then follows the estimated size of an update.
- **Cost:** None.
- **Test:** `tests/model/test_calibration.py::test_update_rms_of_zero_is_kept_while_the_rate_is_lowered`
