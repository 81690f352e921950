# K20: false updates got weight in a large pool

Version 5 [certifies rounds](../certification.md). The argument below still holds, but it asks too much: version 5 gives up 2 for keys that have passed no
audit, and replaces 3 by a bound on the long-run share. We had rejected both halves one at a time, and never tried them together.
With [real training](../certification-study.md), no backdoor fired in 100 rounds; without certification, 10% of the keys reached 100% within 20.
Tests: `tests/protocol/test_certification.py`, `tests/bench/test_study.py`. The rest of this file describes version 4.

- **Found by:** a review of the code and the journal.
- **How it showed:** Backdoors, mild poison, near-copies and noise with false gains are merged, and get
  pending pay. With the evidence of 250 workers per validator, 15 of 60 such noise updates did.
- **Cause:** Held-out loss cannot see them, and neither replays nor row checks cover every update.
- **Fix:** A round whose accepted updates fit the audit budget replays them all before the merge
  (`k20-small-pool-merges-false-update.md`). None beyond that.
- **Test:** Expected to fail in version 4, and passing now: `tests/protocol/test_certification.py::test_large_pool_merges_no_false_update`,
  `tests/bench/test_mixed_scripts.py::test_copies_get_no_reward_while_the_model_learns_a_script`.
  Noise with false gains is fixed; see `k20-noise-and-clones.md`.

## Why the rest is infeasible at full scale

The claim: 400 validators that admit 20,000 workers cannot keep all of these, if only validators' checks are trusted.

1. A validator's work fits its round.
2. Every honest update that lowers the held-out loss is weighted by that gain, in its own round.
3. No backdoor or mild poison is merged.

It assumes, as `k21-false-update-vests.md` does, that some false update differs from an honest one only in a check that costs a
fixed amount of work for that update. A backdoor is one. Its trigger is any of more strings than validators can try, and on all other text
it acts as an honest update does: 100% of the `*backdoor` attempts and of `minimal-poison` passed every test but the replay.

By 1, a round makes at most b such checks. With n > b workers, 2 merges at least n - b updates unchecked. Replace one by a false
update with the same measurements: it is merged with a probability of at least 1 - b/n. With 20,000 workers and 400 validators,
b is 66, and that probability 99.7%. A published model never changes, so a later audit does not restore 3.

| Way around it | Why it fails |
|---|---|
| Merge only a replayed sample | It keeps 1 and 3, and gives up 2: the pool pays 20,000 workers and learns from 66. See below. |
| Admit only b workers | Keeps all three, in a pool of 66. An operator can do so with `max_workers`. |
| Let workers replay each other | It scales with n, at several times the training, which the round must await. Free keys can collude, so it gives a probability. Not built. |
| Test the merged model, and bisect on failure | No test of a model sees an unknown trigger. The step search already refuses a higher loss. |
| Medians, trimming or clipping | They limit outliers of a minority. A false update can lie within the honest spread, and keys are free. |
| Weight only keys that have passed an audit | One honest shard buys the standing. Honest newcomers have no weight for 20 rounds or more. |
| Subtract an update after its failed audit | Only 1-2% are ever replayed, and later rounds have trained on the result. |

A tester who did not write this argument tried to refute it, by reading. It found no such protocol, but showed that the premises on
admission and on trust were missing. In a pool of a few dozen workers, b is a matter of the chosen shard length and leads.

**Merging only a sample, measured.** Eight validators with default shards can replay two updates in their round. On the tiny
model, with one seed, 24 merged honest updates reached a loss of 1.598 in 9 rounds, and two needed 40. Every round would also wait for replays:
in the simulation, with 400 validators of which 15% were silent and 5% absent, a median of 124 s after the reveal deadline and at most 440 s, for
replays of 19 to 38 s.
