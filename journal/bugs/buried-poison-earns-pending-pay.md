# Buried poison earned pending pay in the storm (open)

- **Found by:** bench's checker, in [the storm and its quarter](../scale-runs.md#version-6-at-full-size).
- **How it shows:** By round, 0, 21 and 1 of 104 `buried-poison` updates got pending pay, and in the quarter 0, 2 and 0 of 25. Seven had the label `poisoner`. None had weight, and none vested before the run ended.
  Release 0.5.0 had 0, 0 and 36, for [another cause](rate-decay-relaxes-screening.md).
- **Cause:** Unknown. Both runs show it in round 2, before the rate decays. The runs' histories have neither the reference nor the limits.
- **Not fixed.** All 21 came from two runs of consecutive keys, so probably from two searched directions. A study of round 2 paid none of 48, with the tiny and with the stand-in model.
- **Test:** None yet. `hearthline bench` reports it as `P6/attacker-paid`.
