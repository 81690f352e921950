# Open training paid a copy while the shard test was off

- **Found by:** a comparison with version 4's rules, and then simulated.
- **How it showed:** With a reference excess of 0, a copy without any excess was paid and merged, although the round's reference update had a typical one.
- **Cause:** Limits come from the moving average at the opening. Version 4's baseline could also set one from the round's own reference updates. Version 5 removed it,
  since replayed training defers such pay to an audit, but open training has no audit.
- **Fix:** Version 4's two excess limits, for pay and for weight, follow from the round's reference updates again. The header has them, and `verify` recomputes them.
  Unlike in version 4, no score waits for those updates: when one is scored, the earlier leaves are scored again, and the merge is replaced only if a weight changes.
- **On a running pool** with a stale reference, a copy got the pay and weight of its original before the fix, and now gets neither. The honest keys' results are the same.
- **Its cost:** An independent check trained 20 honest keys (tiny model, shards of 16, seed 9901) for three rounds after an addition of Russian text, and took each one or three of them as the references.
  With 28%, the limits zeroed nothing. With 90%, they applied in the third round: they zeroed 17 of 380 and 4 of 340 updates, and took the weight of 9%. The other tests had [zeroed all 20](open-training-zeroes-new-script.md) in the two rounds before.
- **What remains:** If no reference update is revealed, or it has no excess itself, a copy has the measurements of an honest update. Paying nobody would zero all honest keys.
- **Test:** `tests/protocol/test_reference_limits.py`.
