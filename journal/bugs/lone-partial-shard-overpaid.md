# A partial shard earned too much in a round without a full one

- **Found by:** a tester who did not write the code, by reading; the developer reproduced it in the simulator.
- **How it showed:** A quarter shard with a typical gain earned 25% of a full one's reward instead of 22.5%, so splitting work was no loss.
- **Cause:** A partial shard is paid up to 90% of its share of the round's median full credit. Without a pending full update, it kept its own credit.
- **Fix:** The reference's credit then stands for the median.
- **Test:** `test_partial_shard_earns_only_its_share_in_a_round_without_a_full_one` in `tests/protocol/test_pay.py`.
