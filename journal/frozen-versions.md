# One live protocol version, and frozen earlier ones

## The problem

[One state machine for several versions](protocol-version-3.md) began with 18 flags. After version 4 it had 41, read on 87 lines in 34
files, and `scoring.revision` was a second axis. Every struct in a digest had to keep its encoding, so new fields were `UNSET` and renamed ones kept
their old JSON names. Version 5 replaces most rules for scores and audits, and would have had to carry the old ones beside them.

The flags bought little. An upgrade needs a paused pool, so no coordinator ever ran a new round under old rules. They served `verify`, and the replay of a
log tail.

## Options

| Option | Size | Result |
|---|---|---|
| More flags | not built | Each replaced mechanism stays in live code for good. |
| Freeze all of `protocol/` | 610 kB | A lagging replica could replay old rounds, but it can take a peer's snapshot instead. |
| Freeze what the verifier reaches, and the entries between rounds | 4,600 lines | Chosen. |

`compat/v4/` was cut from 704ce00 by a script that followed names from the verifier's entry points, and kept a method if any kept code named it. That keeps
rare branches, which a cut by coverage would lose: on 84 recorded rounds, the verifier ran functions with only 2,247 lines. `state.py` was written by hand.
Version 1 now converts to these structs, so only `compat/conversion.py` meets the live ones.

## Decisions

- **Conversion by field name.** `msgspec.convert(to_builtins(...))` looked sufficient. But measurements, accounts and standings are encoded as arrays, so a
  dropped field would silently shift the later ones, and parameters refuse unknown fields. A walk over `msgspec.inspect` types takes 25 lines.
- **The log tail is applied to the frozen state, not to the converted one.** Replicas hold checkpoints at different positions, and must reach the same state.
  Converting first breaks that: skipped batches beyond the data become a `LostBatches` item, which a later `AddData` consumes differently than the old counter.
  Heartbeats and the status version depend on rules that are not frozen, so the conversion resets them.
- **An old round in the tail stops the replica**, as it did for version 1. It takes a peer's snapshot, or names the release that can finish the round. A restore
  skips an open round and all its batches, but refuses to skip a final one.
- **An unfinished audit starts again.** Its reports are signed over the old encoding. The sample and the amount stay.
- **A seed's index is `(job_number - 1) * 2**40 + round_number`.** Job 1 thus keeps the seeds of version 4 without a special case.
- **Settings that no longer exist are ignored in `pool.toml`**, and `pool upgrade` names them. Raising the file's format version, or deleting them, would have
  broken the way back to the earlier release.

## Checks

Release 0.4.0 wrote every fixture: `records-2` to `records-4` (19 histories with their last checkpoints), `pool-0.4.0-unfinished-audit`, and
`operator-entries-0.4.0`. The last has 180 random sequences of 40 batches, with the states that the old state machine reached; the frozen `state.py` reaches all of them.

Release 0.5.0 wrote its own: `logs-5` and `records-5` (`python -m devtools.recorded_logs`), and `pool-0.5.0`. Their `ledger` scenario has what the other four
lack: refunds, vetting by the operator, a fallback and a second job.

Chat pools of 0.2.0, 0.3.0 and 0.4.0 each trained three shards (64, 37 and 8 sequences) under their own release and under 0.5.0. All nine updates and optimizer
states were equal bit for bit, because an old job keeps `skips_redundant_positions` off.

## Wrong guesses

- "The existing fixtures cover the ledger." No stored pool had an unfinished audit, and no recorded log had a refund, a waiver or a duplicate.
- "A view's header still has its digest." `job_number` changes the encoding. A worker that restarts after an upgrade now checks the signature of its last round on
  the stored bytes, and publications omit old headers.
- "The tests run the released rules." The default of `ScoringConfig` was revision 1, while `init` wrote 2, so most simulated tests had run rules that no new pool had.

## Version 5 shares the live structs

Version 6 changes amounts, a few thresholds and the deadlines, but almost no layout. A second frozen copy would have repeated about 5,000 lines for that, so
`compat/v5/` holds only the functions whose results differ. Version 5's records decode into the live structs, and the verifier selects the old function by the record's version.
The price is a rule for live code: a struct inside a signature keeps its encoding, and a new field of a record has a default.

The log tail of 0.5.0 is applied by the live operator rules, with the two version numbers swapped, and `compat/v5/state.py` has a case for each entry that differs.
Release 0.5.0 wrote `operator-entries-0.5.0` to hold that in place: 120 random sequences of 40 batches, a third of them from a checkpoint of version 4, with the states that it reached
and the validators of the round that a resume opened (84 of 120).

A restore of a version 5 backup cannot replay the open round. It counts one round's batches as used in every segment, because the round can have taken them all from any one.
