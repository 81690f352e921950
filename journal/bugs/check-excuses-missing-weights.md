# The black-box check excused too many missing weights

- **Found by:** a review of the check.
- **How it showed:** In the record of a real pool with a tenth of its files in Thai letters, each of the 61 weights was set to 0 in turn. The check
  reported 30.
- **Cause:** Its exemption for credit without weight was an approximation. It covered replayed updates, used any one reference's gain, ignored
  the baseline's divergence limit, and covered any excess under 1.4 times the limit.
- **Fix:** It computes the round's limits exactly, and also reports a weight outside them. It reports all 61, and no weight of that record or
  of two others, with 130 credited updates in all. One of those was outside the limits. The same run accepted six copies, which is K20.
- **Cost:** The check repeats the rule's arithmetic, since it imports nothing from the product.
- **Test:** certification replaced these limits. `drop_trusted_weight` in `tests/independent/test_short_run.py` checks that a missing weight is detected.
