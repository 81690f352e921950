# Admission by a draw of tickets

**Problem.** Version 1 gave slots to the first commits, half of them for free. A flooder filled 25,000
slots for 297 CPU-seconds, and an honest worker learned of it only after training. A worker also chose its
own shard nonce, so it could search for a shard that suited a copy.

These options were compared by reasoning; only the last was built.

| Option | Why not |
|---|---|
| First come, at a price that follows demand | The fastest solver wins every slot at any price that it can pay. |
| A uniform lottery among tickets of one price | Every ticket needs a log entry: 10 cores make about 30,000 at the lowest price before the first adjustment. An attacker can also alternate, so that the price always lags. |
| **The lowest ticket hashes win** | |

The last is a lottery weighted by work that needs no correct price. A ticket below the cut-off is refused
without an entry, so N tickets for S slots cost about S ln(N/S) entries. (An attacker that withholds its
tickets and sends the worst first gets an entry for each; the published least difficulty, which follows
the cut-off, bounds that from the next round on.) A newcomer with a tenth of the attacker's work wins with
probability about 1 - exp(-S/10).

**Established slots.** The first draft held a slot for 24 rounds after any award. One optimizer step per 24
rounds would then have held a slot, so a flooder could have kept the whole pool. A shard now buys four
rounds, in proportion to its trained part.

The independent check then found two more holes. Vested keys could hold every slot, and idle rounds expired
none, so 8 keys kept all honest workers out of a pool of 8 for 40 rounds; 5% now stay open, and every training
round counts. And 60 new keys per round grew the audit backlog from 62 to 1,483 accounts in 30 rounds;
admission then slowed down to the audit rate, until [version 4](bugs/k31-departed-keys-close-slots.md).

An established key's reservation changes no state: its shard seed is a hash of the round seed and the
key. That saves 20,000 log entries per round.

## Rules in version 5

*Established* keys need no ticket: reference workers, vetted keys, and keys with recently paid updates. Their slots are held until the *cutoff*,
which is the draw, but no earlier than 5 s or a quarter of the commit window. Slots that are still free then go to tickets. If keys compete,
those with a recent update come first: a full shard counts for four rounds, up to `slot_retention_rounds` (24). Keys that have passed an audit
hold up to 95% of the slots, and others up to `reserved_percent` (80%). In a pool that is 90% full, only the former renew theirs.

Every other key sends a hashcash ticket. After `draw_percent` (5%) of the commit window, the lowest hashes
win the open slots, so a key's chance follows its work and not its speed. Slots left over go to later
tickets at once. The least difficulty is one bit below the last draw's cut-off, falls by one bit per round
without demand, and is at least `min_ticket_bits` (12).

A key that leaves keeps its pending pay until its audit, however long that takes. The ledger holds at most 50,000
pending accounts beyond the capacity. Once it is full, each account that closes opens one slot.
