# The independent check of release 0.5.0

The author of this check wrote none of the product. It extends the [black-box check](../benchmarks/independent/README.md), whose README has each rule that a record is compared with.

## Promises

| Promise | Source | Checked by |
|---|---|---|
| An update counts only with a timely, matching commit and a quorum's score; others earn zero | brief, P1 | Signatures, commitments and medians are recomputed, and late and swapped messages are sent in each round. New: the opening commits to a fresh seed. Only `verify` repeats the committee draw, whose order the manual does not specify. |
| A published model never changes, and is recomputable | brief, P2 | Every read of a fact equals the first, and each model is recomputed. New: the step follows from its losses, the velocity carries over, and update files are canonical. |
| Acknowledged rewards survive; one payment per round | brief, P3 | Each account and status equals the sum of the records. New: an account's entries and claims, no expiry, and acknowledged addresses, vettings and jobs. |
| Rounds are in strict order, and never partly final | brief, P4 | Reads are linearizable, and headers form one chain. New: each number is either final or lost. |
| A validator's work is bounded | brief, P5 | Signed token counts. New: `usage.jsonl` against the manual's two limits. Both are the validator's own counters. |
| Noise, copies and poison earn nothing; honest work is paid | brief, P6 | The client knows what each key did. New: vetted keys that copy. Poison is an untrained update here; the [studies](certification-study.md) train real backdoors. |
| A refuted sample, a failed audit or a restore makes rounds fall back | protocol | The cause is derived for each round. New: restores. |
| A minority's fault moves no deadline, and rounds continue | protocol, deployment | New for slow links and a lost site. An episode fails after 240 s without its next round. |
| A reveal that is ready by send-by counts | protocol | Standard and independent clients upload just before it. |
| A restore keeps every command, settlement and round that is 10 s old, and reuses no number or batch | restore | New. |
| A job keeps the ledger, starts once, and leaks no held-out text | operator | New, also for a command that is killed and repeated. |
| Each vested amount is settled once | operator | Two concurrent `settle` commands follow every second round. |
| Nothing is disclosed before its phase | protocol | Probes run throughout. |

Not checked here, because each needs another kind of pool and has its own tests: upgrades, restores from a backup or a bucket, `total_budget` and expiries in a flood,
open training, membership changes, retention, abandonment, stake delays and rate limits. Only `verify`, which runs at the end, repeats the half that a passed audit holds, and each key's refund.
All coordinators of a run share one `held-out/` directory, so no run makes one fetch that file from a peer.

## Three doubts about the checker

| Doubt | Finding | Now |
|---|---|---|
| Its decoder accepts packed files that are not canonical. | True: any width, padding and trailing bytes, and any plain header. | It refuses all of them, and nine such files are tested. The product also accepts a larger width and any padding. That is harmless: a commitment binds the bytes, and both readers give the same values. |
| P3 trusts recorded expiries. | True: one recorded expiry excused any missing claim for the rest of the run. | These pools have no `total_budget` and few claims, so any expiry is a violation, and claims must add up exactly for each key. |
| The tests' TCP proxy no longer counts probes. | Right for its three users, which bound the bytes of uploads. But it dropped each whole chunk that had a probe's path. | It subtracts only the probe's request. |

Each test in `tests/independent/` that tampers with a history expects its violation. Fourteen are new, and each of those names the rule that must fail.

## Checks that were wrong

| Check | Why | Replacement |
|---|---|---|
| Every mean that a home sends is the final one. | The first refuted sample failed it: the mean with the cheaters had been sent before the seal. The API says that one may be replaced until finality. | The client asks again after finality, and that mean must be exact. **An earlier one is no longer compared.** |
| A validator's replays are estimated from the record. | No record has the replay of a key that never reveals. With shards as large as a batch, validators exceeded the estimate, with at most 68 evaluations for replays where the manual allows 150. | The logged replays count too, up to the same cap as before. **That is looser in such rounds;** each validator is also credited its share of the announced replays, and whole shards for those of the round itself. |

Six more changes were made once to a real history with jobs and a restore, and each failed its rule: no fallback after the restore, another job under the same digest, a job that starts from the previous
model, a lost round that is served again, a falling status version, and held-out text of an earlier job.

## Finds

| Find | Outcome |
|---|---|
| `pool start-job` and `add-data` waited for the held-out upload to every coordinator. With one on a link of 500 kB/s, the command was still running after 4 minutes, and no round could open. | Fixed in 51687965: after a majority, the others get 3 s. With seed 432, the command finished although a coordinator received only 20 kB/s. |
| [One site's slow uplinks look like congestion](bugs/slow-site-looks-congested.md), so six late reveals counted. | Open. |
| [A reveal was lost at two silent nodes](bugs/two-silent-nodes-lose-a-reveal.md), although it began 3 s before send-by. | Open. |

## Runs

Each pool had five virtual hosts in three sites with TLS, three coordinators, ten storage processes, 13 validators of which two cheat, and 70 to 170 commits per round.
Three pools ran at once, on four cores each. Test suites shared those cores, at load averages of 70 and more, so no time here is a benchmark. The corpus is 10 MB of C headers.

| Product | Seed | Episodes | Final rounds | Requests | Violations |
|---|---|---|---|---|---|
| 78abe8a3 | 211 | `drops:fallback`, `lost-site:job`, `empty-disk:fallback`, `total-loss:job` | 19 | 54,303 | none |
| 78abe8a3 | 212 | `lost-site:fallback`, `slow-link:job`, `old-disk:fallback`, `empty-disk:job` | 20 | 55,126 | 1 pending copy |
| 78abe8a3 | 213 | `slow-link:fallback`, `old-disk:job`, `total-loss:fallback`, `drops:job` | 18 | 50,636 | 1 pending copy, 2 counts |
| 0f3cb693 | 321 | `slow-link:job`, `total-loss:fallback`, `lost-site:fallback`, `old-disk:job` | 17 | 47,895 | 2 of the slow site, the lost reveal |
| 0f3cb693 | 322 | `total-loss:job`, `empty-disk:fallback`, `drops:job`, `slow-link:fallback` | 17 | 48,894 | 4 of the slow site, 1 pending copy, 1 count |
| 0f3cb693 | 324 | Four were planned. The schedule failed in the second: it copied a disk before the restarted node had created it. | | | not checked |
| f3ff7d3b | 324 | `empty-disk:job`, `old-disk:fallback`, with the schedule fixed | 10 | 28,464 | 1 pending copy |
| f3ff7d3b | 431 | `lost-site:job`, `total-loss:fallback` | 10 | 27,008 | none |
| f3ff7d3b | 432 | `drops:fallback`, `slow-link:job` | 11 | 31,342 | 1 pending copy |
| 524fdbba | 541-543 | The other six episodes ended, but the pools were stopped for lack of time before their last audits. | | | not checked |
| 7b2a7bb8 | 541 | `lost-site:fallback`, `total-loss:job` | 13 | 32,028 | 1 pending copy |
| 7b2a7bb8 | 542 | `empty-disk:fallback`, `drops:job` | 13 | 32,552 | none |
| 7b2a7bb8 | 543 | `slow-link:fallback`, `old-disk:job` | 13 | 33,118 | none |
| 7b2a7bb8 | 651 | `empty-disk:job`, `old-disk:fallback` | 11 | 30,588 | none |
| 7b2a7bb8 | 652 | `lost-site:job`, `total-loss:fallback` | 11 | 29,587 | 1 pending copy |
| 7b2a7bb8 | 653 | `drops:fallback`, `slow-link:job` | 10 | 28,679 | none |

7b2a7bb8 has the release's source. Its seeds drew a slow downlink, and not the slow site of the open bug.

No checked run lost an acknowledged commit, reveal, reward, address, job or settlement outside the rounds that a restore skipped. Every model was recomputed, `verify` passed from round 1, and no vetted cheater had weight or vested pay.
Each `fallback` episode fell back, though some for an earlier cause than their own cheaters.

Two rules of the checker are stricter than the manual, and stay so:

- **A pending copy** passed the shard test, as a [statistical test](../docs/scoring.md#measured-results) allows. It had no weight, and nothing vested. These shards have only 16 sequences.
- **A count** exceeded the checker's cap of 24 replays, each at the cost of one shard. In the round that was examined, two validators had 81 and 86 evaluations for replays, where the manual allows 150, and 35 for scoring.

The first runs of the schedule, on seeds 101 to 203, found the slow upload and the two wrong checks. Most were stopped early, because their client was starved: the vetted cheaters reserved after the cutoff, and no sample had one.
The schedule therefore has shorter shards, a later cutoff, and a third of the noise keys of the other schedules.
