# What a restore spends

## The budget

A restore read later settlements so as not to repeat them, but `spent_amount` came from the backup. Three amounts now count:

- what those settlements paid for lost rounds;
- pay that they paid, that is pending again, and that a repeated audit then forfeits;
- with `--paid-through-round` in a lost range, `round_reward` for each round up to it, since those exports are not recorded. This
  counts only from that `settle` on.

## Held-out data

The backup's age bounds the lost rounds, and one day's bound can exceed all of a small pool's data.

| Evidence of the last round | Outcome |
|---|---|
| A file that storage nodes or coordinators write | Not built. A disk snapshot has a stale one that looks current, and would reuse disclosed batches. |
| A reserve of batches that a live pool never uses | Not built. Every pool would lose that data. |
| **Storage nodes that are still running** | Chosen, if they intersect every write quorum and have reached the backup's round. No round ends without a write quorum. |

Without them, nothing can tell a pool that stopped at once from one that ran all day. The age still applies then, but the restore
refuses to skip over half of the data on that estimate, changes nothing, and says where to read the last round.
