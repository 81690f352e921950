# The learning rate's decay relaxes screening

- **Found by:** bench's checker, in three rounds of `benchmarks/scenarios/storm.toml` (stand-in model, shards of 16 sequences, 20,000 workers, 400 validators).
- **How it showed:** In round 3, 36 of 104 `buried-poison` updates got pending pay. Three had the label `poisoner`, which is a `P6/attacker-paid` violation;
  the other 33 were the weaker variant, which the checker allows. None had weight, and none vested before the run ended.
- **Cause:** Bench sets `max_rounds` to its round count, so the learning rate of round 3 decayed to 1/1.8. The headers show it: the largest step was
  1,200, 1,248 and 721, which is 1,298 / 1.8. `relax_reference` then multiplies the reference's divergence by 1.8 and divides its excess by 1.8,
  although `update_scale` keeps the size of an update constant. For `max_rounds` of 4 or more, the decay's factor is 2 in the last round, and at most 1.5 before.
  Release 0.4.0 has the same decay and the same function.
- **Fix:** A path that is shorter by at most 2.4 times, with the same shard and scaled updates, relaxes nothing. That covers one round of decay and the step search.
  [The relaxation](../shard-binding.md) still protects honest updates after a larger change, after rounds without a reference, and where `update_rms` is 0.
- **Not built:** Relaxing only for the operator's changes. The reference would need a second path length, and a new `max_rounds` can still cut the rate tenfold in one round.
- **Test:** `tests/bench/test_rate_decay.py`. Before the fix, with four pool secrets, 6 to 8 of its 128 poisoned updates exceeded the unrelaxed limit and were paid.

Updates with pending pay in that storm, of 103 or 104 each:

| Behavior | Round 1 | Round 2 | Round 3 |
|---|---|---|---|
| `buried-poison` | 0 | 0 | 36 |
| `public-gradient` | 0 | 0 | 11 |
| `faint-poison` | 60 | 57 | 97 |
| `rare-token-poison` | 49 | 22 | 99 |
| `rare-sequence-poison` | 21 | 0 | 77 |
| `atypical-sequence-poison` | 21 | 10 | 95 |
| `cancelling-poison` | 0 | 0 | 0 |

The storm's history has neither the reference nor the limits, so these figures are from round 3 of studies with `max_rounds = 3`, and 16 honest updates each:

| Model, shard | Divergence limit in nats: unrelaxed, relaxed | Excess limit in nats: unrelaxed, relaxed | Largest honest divergence, over the unrelaxed limit | `buried-poison` that passes: unrelaxed, relaxed |
|---|---|---|---|---|
| Tiny, 16 | 0.23, 0.41 | 0.146, 0.054 | 0.46 | 0, 2 of 16 |
| Tiny, 16, another secret | 0.27, 0.49 | 0.143, 0.053 | 0.13 | 0, 0 of 16 |
| Tiny, 64 | 0.98, 1.76 | 0.103, shard test off | 0.21 | Not comparable: without the shard test, every unvetted key is deferred |
| Stand-in, 16 | 0.54, 1.10 | 0.189, 0.062 | 0.40 | 0, 0 of 16 |

All 64 honest updates passed the unrelaxed limits too. In the last row, the step search had also changed the rate, and the factor was 2.04.
