# Ending a stuck round

## Problem

A round never finishes in part, so it waited forever if most of its validators were gone, over a third
lied in every attempt, or a reveal or the velocity had lost every copy. The only way out was a
restore, which loses every reward since the backup.

## Options

| Option | Result |
|---|---|
| Expose the restore's `SkipRounds` on a running pool | Least code. But the round leaves no record: workers hold receipts for a round that answers `not_found`, `verify` sees only a gap, and nothing shows that the operator discarded it. Its public updates would not count as duplicates later, and the lost velocity would block the next round too. Not built. |
| Replace validators within the round | The operator would choose scorers after the seed is public, and it does not help with a lost blob. Not built. |
| Drop the lost reveal, or finalize the locked leaves | Breaks P4, and P3 for an acknowledged reveal. Not built. |
| Abandon automatically after a timeout | A partition that heals would cost everyone a round's pay, and a third of the validators could void any round. Not built. |
| An operator's entry that makes the round final without scores | Chosen. Long polls, checkpoints, the hash chain and the ledger treat it like an empty round. |

## Details that were not in the first sketch

- **Not before the round is overdue.** A restore bounds the lost pool's round numbers by one round per
  commit window. Abandoning during the commit phase would break that bound and could reissue a round.
  The limit uses the lesser of the round's and the current parameters, so a mistyped window is not
  final either.
- **Overdue means stalled, not long.** The first rule was both windows plus ten task timeouts. It
  flagged the healthy round with 100,000 workers (104 s after its deadline), and any window that a
  storage outage had extended. A longer constant fails for some model. Counting from the last answer
  never expires, because new attempts and recomputed means repeat work forever. The clock now restarts
  when the amount of finished work reaches a new maximum. Validators that report nothing for 30 s
  beyond their configured work time still look dead. Colluders can postpone the limit by one report
  at a time; lowering `task_timeout_ms` and `evaluation_time_ms` shortens it at once. The hostile
  schedules now try to abandon in 30% of their batches instead of 15%, to abandon as many rounds.
- **The entry pauses the pool.** Otherwise the next round opens in the next batch with the same dead
  validators, before the operator can retire them.
- **Convictions are listed but not slashed.** With over a third lying, they may be wrong.
- **The sketches of the reveals are kept.** The model is unchanged, so those public updates would
  still be useful in the next round.

## A lost velocity

Abandoning resets it, at the cost of a round's pay and of the momentum. `pool rebuild` costs neither:
it shares the recomputation with `verify`, checks the header's digests, and goes back through earlier
rounds until it finds stored inputs. It restores a lost model in the same way.

Not built: uploading a lost reveal while its round is open. The restore endpoint needs the final
record, and a repeated reveal gets its receipt without being stored. The docs had claimed otherwise.

## Checks

A quarter of the 10,000 schedules abandon the open round or a neighbor at random moments. They check
that exactly the acknowledged entry ends a round, that nobody is paid, and that no batch is reused.

## Rules in version 5

A round is *overdue* once its windows are over and it has made no progress for ten times `task_timeout_ms`
plus one validator's estimated work. Progress postpones this by at most ten such periods.
The operator may then abandon it. Its record
has its commits, reveals and `abandon_reason`.

An audit needs its round's starting model. If that is lost, those keys wait, and `status` names
the round. The audit is retried at least every 27 rounds. Restore the model
with `pool rebuild --round N`, where N is the round before. As a last resort,
`pool set pool last_waived_round=N` lets the pay of rounds up to N vest without an audit. A key's later
pay still needs one. Pay that was pending at an upgrade can count as that of the last round before it.
