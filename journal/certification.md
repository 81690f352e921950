# Certifying a round by a replayed sample

## The problem

Up to version 4, statistical tests decided both an update's pay and its weight, and no such test sees a backdoor. With 10% of the keys,
`backdoor` reached 99% trigger success in ten rounds, for free. Every relaxation for an honest worker admitted another attacker: the
baseline, weight 1, the noise limit, and the rules for rare text and for the round after `add-data` each came from such a fix
([K20](bugs/k20-false-updates-get-weight.md), [K23](bugs/k23-crafted-mean.md)). We had argued that this cannot be solved, because
nobody can replay every update. That is true, and beside the point: a fixed number of replays can check a *round*.

## The rule

| Mechanism | Decides |
|---|---|
| The score: norm and gain, exact | what an update is worth |
| Screening: row checks and divergence | whether its pay is pending or [deferred](deferred-pay.md) |
| Audits of earlier updates | what vests, and which keys are vetted |
| A replayed sample of the round's eligible keys | whether the other eligible updates are merged |

Let n be the samples whose auditors are all honest and present (`certification_size`, 40). A colluding auditor can only warn its ally, which
then trains. False updates with a share f of the eligible ones escape with probability e = (1 - f)^n. A detection costs the attacker that round
and L more (`fallback_rounds`, 20), and a false update has at most c times the typical weight (1.25). The long-run share of false weight is

    c f e / (1 + L (1 - e))

which is at most 0.11%, near f = 0.7%. This calculation omits short shards, which raise it to 0.18%; [the simulation](certification-simulation.md) and
[the study with real training](certification-study.md) have the measurements.

## Options that a prototype rejected

These figures are a prototype's, on the tiny model with one corpus and two or three seeds, without a network or colluders.

| Defence | Trigger success in rounds 10/20/30, payload at 0.1 of the norm, 30% of the keys |
|---|---|
| None | 70/100/100% |
| A spectral filter, which also drops 7-8% of honest updates | 52/100/100% |
| Matching the poison vector of a failed replay | 0/100/100% |
| Clipping to the mean of the replayed updates | 68/100/100% |
| Subtracting the keys that were caught | 2/100/100% |
| A sample of 66; after a failure, only replayed updates | 0 |

| Design | Why not |
|---|---|
| Replay the sample after the reveals | Every round waits two to seven minutes. |
| Publish, audit later, and revert | Published models reached 88% trigger success, and colluders stretched the lag to 15 rounds. |
| One auditor per sample | Each colluder can void a round, and nothing exposes a lazy auditor. |
| No lasting fallback | 1.5% of the keys reached 34-100% in 100 rounds: a vetted key costs only one shard. |
| A fallback that doubles | Eight failures, or rare honest ones, make it permanent. |
| Merging replayed updates one round late | The loss in round 30 rose from 1.584 to 1.664. |

## Choices within the design

These were decided by calculation, for 400 validators with 60 colluders and 20 paused.

**What confirms a sample.** The first draft needed all four auditors to match, and two mismatches to take an update's weight.

- An ally whose sample has three colluders (1.2%) could then cheat safely, since one mismatch did nothing. With 30% of the keys in a pool that
  samples every key, that alone is about 0.4% of the weight. So one mismatch now takes the weight and opens an audit. A colluder that uses this
  against honest samples is excluded by that audit, so it works once.
- Silent colluders left 41% of the samples confirmed. With "over half agree, and none differs", 82% are, so a fallback merges twice as many
  updates. A false one needs three colluders and a paused fourth, or four colluders: 0.12%.
- A sampled update then stands on its own replays, and only the unsampled ones depend on the round. A pool that samples every eligible
  key needs no special rule.

**When answers close.** A replay's answers close when its leaf locks. Closing them at the reveal deadline would have kept every early wave with
a silent auditor from its range sums. Nothing waits for a sample, also if most validators were away: the round falls back instead.

**A fallback in mid-round.** Most reveals come last, so a refutation is known only after the early waves are summed. Sums assume that the round
is certified. A fallback replaces the merge with a new one of about a hundred updates, instead of making every sum wait for the verdict.

**A refutation by colluders.** Four colluders share a sample in 4.5% of the rounds. If the next round also fell back, with a third for a slow
audit, they would reach 10%. So the audit draws twice its lead at once, and lifts the fallback in the round in which it passes.

**Partial shards.** An auditor trains the whole shard before it knows the committed length.

| Option | Result |
|---|---|
| No weight for a partial shard | A pool of slow machines pays for updates and merges none. |
| Fix the length at the reservation | A worker cannot stop when it is slower than it expected. |
| Replay the prefix after the commit | An attacker commits one sequence less, and no answer arrives in time. |
| Eight checkpoints per replay | At most an eighth is left, but that outlasts a reveal window that is much shorter than the commit window. |
| 8 to 64, by the ratio of the windows (chosen) | What is left takes about half of the reveal window. Eight take 56 bytes per adapter value, on disk beyond 256 MiB. |

**The cap on weight.** "1.5 times the mean" cannot be known when the first leaf is summed. The cap is 1.25 times the reference's credit, which
leaves room for a reference that lags.

**Screening and weight.** The draft took a flagged update's weight. Unscreened updates get weight anyway, so that protects nothing, and it made
every sum wait for floating-point values that colluders can contest for free. Screening now changes only pay; see [row repeats](row-repeats.md).

**Who is vetted.** The draft counted only audits of earlier rounds. A small pool replays each update in its own round and never again, so its
keys would never have been vetted. A key that trains only when it is warned gains nothing: either way, vetting costs it one shard.

**Slots.** An established key needed no logged reservation, and so could have evaded the sample. Now each key logs one. That also shows
which keys have left: their slots go to tickets at the cutoff, instead of staying empty for 24 rounds.

## With real processes

One `bench` run had 2,000 workers of the tiny model, 40 validators, 20% attacking keys, 15% colluders, 5% paused validators and a coordinator crash,
on 18 shared cores. The honest keys began vetted. `verify` and the checker passed.

| Round | 1 | 2 | 3 |
|---|---|---|---|
| False updates with weight | 0 | 0 | 0 |
| Merged, of 1,600 always honest keys | 1,591 | 1,588 | 1,590 |
| Deferred by a colluder's dispute | 9 | 10 | 10 |
| Seconds from the deadline to the seal; to finality | 35.7; 37.7 | 21.0; 22.4 | 49.1; 51.3 |

No round fell back. All 30 `backdoor` updates still got pending pay, as their scores are honest; none of it vested.
Release 0.4.0 took 36 and 21 s in a like run on 16 cores. The load differed, so that compares nothing but the order of magnitude.

## What it costs

- One replay per validator at full size, but nine for 12 validators. `init` shortens the shards of such a pool.
- An attacker who gives up a vetted key every 20 rounds keeps a pool in the fallback, which merges about 80 updates. That costs time, and no right answer.
- An unvetted key is paid, but not merged. 400 validators with two replays each vet at most 200 keys a round.

## Rules in version 5

A replay needs the shard but not the update. So validators start at the cutoff, ahead of other audits, and report sketches once the
commits have closed and disclosed the sketches' seed. They finish a partial shard from one of 8 to 64 checkpoints,
within half of the reveal window; if a round has one, all its samples are reported only then, so that no key sees whether it is sampled.
If an auditor's partial shards could take longer by `sequence_replay_us`, the challenge sets `requires_partial_shard_replay`, and only replayed ones are merged.
The defaults do so below about 200 validators. With `sequence_replay_us` 0, it is set if `commit_window_ms` exceeds 32 reveal windows, where 64 checkpoints no longer suffice.

| Commitments | Replayed | The round waits |
|---|---|---|
| *Covered*: as many as three quarters of `replays_per_validator` can audit, unless idle reservations led to a sample that has one of them. That is 12 in a small pool, and 66 for 400 validators with two replays each. | Each, by an audit. One that passes vests at once. | Until most auditors have answered, including a third of those of each key that reserved by the cutoff, and as long again. Below 7 validators, until absent ones could have been replaced. |
| More | A secret *sample* of the eligible keys. What is left of that budget audits unvetted keys. | No: answers close when the update's leaf locks |

If such an audit is still unfinished, two thirds of its first auditors confirm a vetted key's update. Any other gets no weight.

The sample is sized so that `certification_size` (40) of its keys have only honest, present auditors: 98 keys with four auditors each for 400
validators, and 54 with two for 12.
