# Overlapping exports of ranges

**Problem.** Until the first recorded [settlement](settlements.md), rounds 1-10 and 5-15 could both be exported
and paid. So could rounds 1-10, followed by the documented `settle --paid-through-round 0`.

| Option | Outcome |
|---|---|
| Record exports in the log | Rejected: the endpoint is public, so anyone could block the operator's ranges. |
| Serve no range of new rounds | Safe everywhere, but breaks every payout script at the upgrade. |
| Serve only fixed, aligned ranges | Breaks the same scripts, and not the second case. |
| The command records its ranges for its user | Chosen. |

An identical range stays repeatable, since it gives the same bytes and root. The record does not cover exports
from another machine or account, over plain HTTP, or by earlier releases. Only `settle` is safe against those.

The guide's first command was `settle --paid-through-round 0`, so an operator who had paid ranges with an earlier release and copied
it paid twice. It now asks for the round, and says to pay no further ranges.
