# Honest rows failed their check on a preview

- **Found by:** a tester who did not write the code.
- **How it showed:** 7-9% of honest updates on mixed scripts earned zero.
- **Cause:** The rounding error of a gain is proportional to the norm of the row's gradient, but all rows had
  one limit. A Thai row's norm was 12 to 25 times that of a row of code.
- **Fix:** A row's limit is at least eight standard errors. Per gradient norm and RMS of the largest valid
  update, one standard error measured 0.08-0.19 on a preview (24 roundings each) and 0.007-0.012 for int8
  gradients, over 64 rows on the tiny and the stand-in model. Typical rows keep the old limit.
- **Failed attempts and wrong guesses:** Using the preview's own scales would be more exact, but a worker
  could widen its limit with a few large values. Letting a passed replay override the check would help only
  small pools, and make skipped declarations pay.
- **Cost:** A false gain can hide within the wider limit of such a row. One more pass over each row gradient.
- **Test:** `tests/model/test_row_limits.py`
