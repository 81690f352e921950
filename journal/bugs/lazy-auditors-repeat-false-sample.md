# Auditors that copied a false sample repeated its result

- **Found by:** the [independent check of certification](../certification-check.md), and then simulated.
- **How it showed:** Two of 12 validators refuted an honest update. Five others copied that report from the record for the settling audit, and the key failed it.
- **Cause:** A later audit used the sketch seed of the audited round, whose record has both sketches of each sample. So the optimizer state's sketch no longer proved a replay,
  and a copy earned the audit's pay.
- **Fix:** An audit of an earlier round sketches the state under a seed from the round in which it starts. The update's sketch keeps its seed, so storage computes nothing more,
  and no blob is needed. An answer that repeats an accusation's state is then a provable copy. Its validator leaves that audit's electorate, and loses the round's pay. `verify` checks the seed and each copy.
- **Test:** `tests/protocol/test_copied_replays.py`. With 2 false accusers and 0, 5 or 9 copiers of 12, the key passes and only they are penalized.
- **On a running pool,** two of three validators repeated their false row. The honest key failed before the fix, and now vests its whole claim.

| Option | Result |
|---|---|
| A new seed alone | Copying no longer pays, but the key still fails: the colluders repeat their public row, and agree with the copiers. |
| Refuse a copy, or count it as absent | The five honest validators are no majority of 12, so the audit never ends. |
| Suspend a copier | Over a third of suspensions restart the round, and are discarded. |
| Record only salted digests of the sketches | `verify` could no longer repeat a sample's verdict. |
| **A new seed, and copiers do not count** | Kept. The accusations precede the seed, so nobody can make a true answer look like a copy. |

My first version carried a copy into the next round like any answer. If every validator had copied, the audit then never ended. Copiers are now asked again.

Only accusations are compared. A matching report has the sketch of the public update and an outdated state, which is no better than a guess, and is penalized like one.
Validators that agree on an invented state are colluders.
