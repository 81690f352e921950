# `plan` promised less false weight than the project's own simulation gives

- **Found by:** a tester who compared the output with the journal.
- **How it showed:** It printed "at most 0.11%", where [the simulation](../certification-simulation.md) has 0.177%.
- **Cause:** The formula omitted the attacker's short shards, which take samples but add no weight, and samples whose auditors all collude.
- **Fix:** With 30% of the keys, it is (0.134% + 1.5 * 0.3 * 0.15^4) / 0.7 = 0.22%. `plan` states that share of keys, and calls the figure that of the best known attack.
- **Test:** `tests/operations/test_plan.py::test_false_weight_covers_the_simulated_attack_with_short_shards`
- **Wrong guess:** With a false update at 1.25 typical weights, the formula gave 0.187%, above every figure of that simulation. But it had only 1,000 workers, and such an update has 1.5 mean weights. Over 100,000 rounds, with two seeds and three cheating shares, its model gives 0.179-0.190% for 1,000 workers, 0.191-0.202% for 20,000 and 0.191-0.203% for 100,000. The manual's "under 0.2%" was thus not true at full size, and now says "about".
