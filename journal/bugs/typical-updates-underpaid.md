# On a default chat job, typical updates earn about a third of their documented pay

- **Found by:** a tester who followed the tutorial.
- **How it showed:** The joining worker earned 31% of the documented pay, and the reference workers as little.
- **Cause:** Pay was the gain over a moving average of earlier rounds, which can at most halve per round. The tutorial's gain fell sevenfold in one.
- **Fix:** The typical credit is the median of three: that average, the round's reference workers' median, and the median of all its updates.
- **Not built:** The reference workers' median alone. Near a plateau it can fall to the floor by chance, which would pay everyone 16 times the rate. The median of all alone would let free keys set the rate.
- **Left:** A round without a reference worker's update still uses the average.
- **Test:** `tests/protocol/test_scoring.py::test_typical_update_earns_its_rate_in_its_own_round`.
