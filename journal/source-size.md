# The size of the source

**Problem.** Release 0.5.0 should have had fewer live lines, those of `src/` outside `compat/`, than the 56,656 of release 0.4.0.

**Result. The target is missed by 18,100 lines.** Version 5 deleted the version flags, the baseline, reviews, the merge tree, inferred deadlines and inferred restores.
But it added more mechanisms than it replaced, and a search for dead and repeated code found under 30 lines.

| Package | 704ce00 | ed97f81 | Change | What the growth bought |
|---|--:|--:|--:|---|
| `protocol` | 13,043 | 16,704 | +3,661 | [Certification](certification.md), [deferred pay](deferred-pay.md) and its refunds, [folded previews](previews.md), [packed updates](packed-updates.md), jobs and membership in the log |
| `operations` | 4,254 | 7,338 | +3,084 | [Further jobs](jobs.md), [joining](joining.md), restores from the archive, payment commands, `watch` and hub uploads, and `verify` for the new rules |
| `storage` | 5,451 | 8,080 | +2,629 | [Closing reports](window-closing.md), [allowances](upload-allowances.md), probes of links and disks, [orphaned reveals](orphaned-reveals.md), batched copies, the log archive |
| `coordinator` | 8,009 | 10,309 | +2,300 | [The log archiver](log-archive.md), membership, [relays across a cut](site-cuts.md), [slow uplinks](slow-coordinators.md) |
| `client` | 4,044 | 5,942 | +1,898 | [Kept connections](retry-storm.md), routes and [transfer rates](slow-transfers.md), the archive's client |
| `model` | 5,345 | 6,789 | +1,444 | Text that jobs share, inspection of data, exact answers, export settings |
| `cli` | 2,893 | 4,011 | +1,118 | `start-job`, `watch`, joins, restores, and the worker's check |
| `validator` | 1,849 | 2,528 | +679 | Checkpoints of replays, jobs, heartbeats, batched reads |
| `worker` | 1,667 | 2,109 | +442 | Jobs, and the check of a machine |
| `bench` | 6,058 | 6,406 | +348 | Checks of alerts, and the new attackers and faults |
| `pool` | 1,604 | 1,905 | +301 | The archive's objects, jobs, the list of coordinators |
| `service` | 1,133 | 1,262 | +129 |  |
| `local` | 788 | 857 | +69 |  |
| `scheduler` | 486 | 516 | +30 | Late sums |
| **Live**, with the top-level modules | **56,656** | **74,788** | **+18,132** | |
| `compat` | 1,079 | 5,901 | +4,822 | [Frozen versions 2 to 4](frozen-versions.md), instead of 41 flags in live code |

```sh
git grep -h '' COMMIT -- 'src/hearthline/PACKAGE/*.py' | wc -l
```

## The search

| Method | Found in live code |
|---|---|
| vulture | Nothing. Its candidates are registered by decorators, loaded by name, serialized, or part of the worker's API. |
| Defaults that no caller overrides | Two parameters, removed. The others are commands' options, one timeout, one local variable, or set by tests and studies. |
| Routes that no other code names | None. |
| Options that the manual does not name | Each has `--help` and an effect; none was removed. |
| Runs of six equal lines | Signatures, imports, and the options that `init` and `start-job` share, which typer needs in each signature. |
| Functions with equal syntax trees | A validator's share of tasks, merged. One other pair cancels tasks. |
| Code for old programs | [A flag on nine endpoints, and a refusal](replica-agreement.md#old-clients), removed. |

The longest repeated runs are between `compat/v4` and `protocol`. They stay, since a change to a live rule must not change how old rounds verify.

No benchmark or study measures a deleted rule. The last ones were removed with their rules, or when another script replaced them:
`benchmarks/independent/merge_limits.py` was last in d44c355, and `benchmarks/slow_storage.py` in d9f342c.

## What stays

These are judgments from reading the code; none was built.

| Candidate | Why it stays |
|---|---|
| `RowConfirmations` beside `FailedRowChecks` | They already share `RowRepeat` and `list_accusers`. Under open training, a leaf waits while each accuser's check is repeated in turn. Otherwise one check is repeated, and nothing waits. One class would branch in every method, and one rule would either [delay rounds](row-repeats.md) or [let colluders take pay](open-screening.md). |
| The two kinds of refund | They share the choice of periods, the samples and the restore rules. One mechanism would [let free claims delay the refunds of pending pay](deferred-pay.md#refunds-for-claims). |
| Counts of validators | Commands count stakes with `count_staked_validators`, unconfirmed ones included. A round draws only confirmed stakes whose delay has passed, which is another rule. |
| Three places that serve old programs | Each prevents a loss. A pool at version 1 answers its old workers with `unavailable`, so that they keep their updates. Its database stays readable for 0.1.0 until the upgrade. A restore also asks old storage nodes for their last round. |
| Comparisons of `protocol_version` | They read old records, or block a pool that awaits its upgrade. None selects a rule of a new round. |
| The four transports in `client` | Coordinators are tried in turn, a home is kept until it fails, storage requests are hedged, and a stream repeats its open calls. They share the backoff. |
| `solve_ticket`, `read_pretraining_documents`, `get_tree`, `upload_reveal` | Only tests and scripts call them, but moving them removes nothing. |

Reaching the target means dropping features: even without `bench`, 68,000 lines remain.

## The earlier attempt

Release 0.3.0 aimed at 40,000 lines and half of its 125 duration constants. It reached 62 durations, mostly by giving constants with one reason one name, and removed
only 124 of about 50,000 lines. Shared helpers saved little: a copy had five to ten lines, and its replacement needs an import. Two merges failed:

- **Downloads through `create_temporary_file`** saved 12 lines and was reverted. That helper uses mode 0600, so other users could not have read an exported adapter.
- **One search for the nearest site** instead of two saves about 25 lines, but a validator could keep a distant site permanently.

This file at 53f9c8e has the changed durations, and the failover times before and after.
