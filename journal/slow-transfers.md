# Slow transfers

Every timeout counted one received byte as progress. A silent node therefore cost seconds, and a slow one minutes.

## The rule

A byte earns only the time that it would take at a minimum rate, and the remainder is the transfer's *lag* (`client/transfer_rates.py`).
The lag replaces the idle time in the [existing hedging](storage-hedging.md), so silence is the rate zero, and the budget of hedges still applies.

- The minimum is an eighth of the median rate of the client's other nodes, and at most an eighth of its share of `storage_bytes_per_s`.
  The share matters for workers: 170 of them on one link are each 170 times slower than it, and each has its own budget.
- The lagging transfer continues beside its hedge. After 1 s, the hedge is cancelled if it would end later, and its rate lowers the minimum.
  That is the case of a client whose own link is slow.
- Only silence abandons a transfer, since the slow node may have the only copy.
