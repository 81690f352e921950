# An independent review of version 3

The reviewer wrote none of the rules, and tried to prove each suspicion with a failing test.

## Faults

| Fault | Evidence | Fix |
|---|---|---|
| A confirmation's grace counted a fraction of a row for updates that get a whole one. | Four colluders confirmed false rows of honest updates while the honest members were still computing. | The backlog and the confirmation share one estimate. |
| A worker could cost honest validators a round's pay. It puts 32,767 on the group with the largest gradient of its steepest row, so that one differently rounded int8 code is 1.8 tolerances. | On the stand-in, 154 of 20,000 checks conflicted if layer outputs differed in the last bit, and 1,169 with 4 bits. | With int8, the tolerance has 0.8% of the spread instead of 0.1%. Both counts became 0. |
| Rounds that a restore lost can have paid the refunds that the backup had reserved. | `spent_amount` lacked 41% of a `round_reward`. | `--paid-through-round` counts them. |
| The public alerts of a delayed round named each backup as it was drawn, so colluders could flood it. | All 20 assignees were listed at once. | They name only those that have owed an answer for five task timeouts. |
| `verify` did not compare a reveal's `declarations_digest` with the commit's. | | It does. |

The wider tolerance leaves `max_row_error` as it was, so forgers gain nothing. An accusation still conflicts with any true
error under 61% of that limit; honest errors reached 12% with 64 rows per shard, and 16% with 2,048. int16 would double the
gradients' memory. Refusing concentrated updates could zero honest ones on other models.

## Limits that remain

**A worker that supplies a round's whole mean can make the next model unstable, at a lower loss.** Gradients of rows that start
with its chosen token then grow a thousandfold. On two seeds, the next round ended, had one dispute and slashed nobody. But
its honest update was zeroed, and one or two of four validators lost their pay. The rounds after it were paid, even on the same model.
A step vote on the gradient's norm might prevent this, for three times the work on the critical path. That was not built, and
attackers with only a share of the weight were not measured. A [variance floor](unstable-values.md) later stopped this attack.

**A false divergence delays a round cheaply.** In `benchmarks.simulate_rounds`, with one seed, 15% colluders that lie just before
their grace ends in the last wave raise 3.65 s to 4.78 s with one value per leaf, and to 5.24 s with all. I expected them to profit from the
reviews' pay too. They do not: with 100 validators, one lie per leaf cost them 0.5-1.3% of their pay.

**`verify` trusts the record** about which reference updates set the baseline, and about why a validator lost its pay.

## What held

- 2,490 logs of the 0.2.0 protocol tests give the same headers and outcomes in both releases.
- 978 random schedules with up to 20 validators, previews, forced reissues and a silent storage node had no exception, stall, wrong
  result or difference after a checkpoint. In 417, a timely reveal followed the mean.
- Exact values equal integer arithmetic at the limits of int16, with and without previews. A NaN stays within its update in a shared pass.

## The changes after 9ed0330

A reviewer who wrote none of them read the changes through ed09782 in the protocol, scheduler, coordinator, storage, validator, model and verifier, the clients' retries
and uploads, and every change to an existing test. Duplicates, uniform rows, tail waves, short-window extensions and pipelined appends were read too, without a finding.
The worker, `plan`, the clients' streams and the harness's reports were not read.

| Finding | Reproduction | Outcome |
|---|---|---|
| Once the references diverge by 8/7 of the round's limit, revision 2 raises that limit above the reports' ceiling, and no update is `harmful`. | Poison at the ceiling got full credit and weight 1, with references at 115%. | Fixed for open training, where that pay vests at once. With replays, it stays pending until its audit fails. |
| `ValidatorsOffline` and `EstimateWeights` are new entry types in the same protocol version. | A coordinator of 9ed0330 refuses a record with the first, and asks to be upgraded. | An upgraded writer can thus halt both peers. The deployment guide now requires a pause. |
| `verify` accepts any prefix of the first wave as the baseline, even an empty one. | Records without their two `baseline_indexes` passed on four of four seeds. | Open. It needs the pool's key, and a fix needs a signed wave index. |
| `verify` takes the ends of refund periods from the record. | By reading. | Open. It detects a wrong refund, but not one that is postponed forever. |

Four seats per validator keep the risk per update. They halve the committees, and so the shared row checks that expose a validator which skips its own.
No changed test or attacker is weaker. One case of `plan`'s tests moved from 1,000 to 1,500 Mbit/s.

Two randomized checks in the simulator found nothing. Each round had 3 to 20 validators, 15% colluders rounded down, paused validators and false rows;
half had previews, and 40% a crash.

- 152 logs that 9ed0330 wrote gave the same signed headers on the new code, with finality prepared between batches.
- 316 rounds of revision 2, 140 with duplicates, had both new entries at random times. All had the exact model, passed the record's checks, and replayed equally.
