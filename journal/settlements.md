# Paying each reward once

## Problem

A settlement was an anonymous export of a range. Ranges could overlap, amounts without an address
needed carrying by hand, and after a restore the same range gave other bytes.

## Decisions

| Question | Rejected | Chosen |
|---|---|---|
| What does a settlement pay? | The sum over its rounds: 20 million rows for a week at full size, plus a table of carried amounts. | Each key's vested total minus its paid total. |
| Which address? | The one when its last round became final. A stopped pool could then never pay a late address. | The one at its log entry. Peers therefore copy settlements as bytes. |
| A settlement after the backup | Recomputing it. Rewards that vested, and addresses that were set, in lost rounds would be paid twice. Importing it through the log needs several records. | `settle` keeps signed files, and a restore imports them. The operator confirms the last number once, since a file can be lost too. |
| What it paid for lost rounds | A debt of the key, although the work was done. | A write-off. |
| Range exports | Removing them, which breaks every payout script at the upgrade. | They stay until the first recorded settlement or restore. Two of them can still overlap, and the command says so. |

My first write-off was a cap inside the insert, `min(paid, balance)`. A peer that copies the settlement
later has a higher balance, so replicas would have closed different settlements. Write-offs are now rows.

The first `settle` must be told what was exported before. I took the keys with an address at that round
as paid. A review showed that this pays twice once a restore has revoked addresses. After a restore,
every key now counts as paid, so amounts that the operator was carrying by hand remain theirs to pay.

## A key's history

An index by key would rewrite one page per worker in each round, 80 MB at 20,000 (calculated). Probing
every round takes 10,000 lookups for a rare key. Each entry names the key's previous round instead.

`benchmarks/ledger_reads.py`, one run with 20,000 keys and 10,000 rounds in the page cache: an account
takes 2 ms, 1,000 old entries 24 ms, 1,000 participants 6 ms, a settlement 0.7 s, and storing a round 1.0 s.

## The payment command

No program can tell whether an interrupted command has moved money, so `settle --exec` runs it at most once per answer of the operator.

| Question | Rejected | Chosen |
|---|---|---|
| Who may start it? | Whoever finds no local record of an attempt. A second directory, or a restored one, has none. | Only the process whose log entry created the settlement. A crash just before the command also needs an answer. |
| How is a retry confirmed? | A flag. In a script or the shell's history, it would pay again after the next failure. | The attempt's name, which changes before the command starts. |
| What if the command outlives a killed `settle`? | Telling the operator to check that none runs. A trial found no transfer yet, retried, and paid twice. Ending it from a signal handler misses SIGKILL, and could cut a payment in half. | The command inherits a lock on its output file, and `settle` refuses while that is held. The file also keeps the transfer ID, which a broken pipe lost. |
| Where is the transfer ID? | In the ledger, which needs a new entry and restore rules, and would not close the gap between the payment and its record. | In a file beside the settlement. |

`--transfer-id` and `--retry` never record a settlement. Otherwise, repeating one would mark the next settlement as paid.

A pool of genesis format 5 has only offered ranges as reports, so its first `settle` assumes that none was paid. After a restore that may have lost
history, it still asks.

## Rules in version 5

If a restore lost round R, run `settle` after
`pool upgrade` and before `pool resume`: until then, the pool does not know that this budget is spent. The backup's pending pay, its claims to refunds, and keys without an address then count as paid, and each lost round up to
it as a spent `round_reward`, at its highest value in the backup or since. While the spent amount exceeds `total_budget`, `settle` pays nothing.
