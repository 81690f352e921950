# A cutoff that waits for the log

The log needs about 16 s for 100,000 reservations. A vetted key whose reservation was logged after the cutoff lost its weight, and in a full pool its slot, however early it had sent it.

## Options

| Option | Result |
|---|---|
| A stamp in each reservation, applied after the cutoff | The sample of replays is drawn at the cutoff. A key that became eligible afterwards would escape it. |
| Wait while reservations keep being logged | An inference: keys that trickle in could postpone the cutoff, and a rate threshold fails for a slow log. |
| **Wait for `drained_ms`** | Heartbeats already say until when a node has logged every commit. Homes now count timely reservations too. No entry changes. |

The cutoff waits only while a held slot is unclaimed, and the draw only while it is contested. A node that is down is not awaited.

A home forwards at most 1,024 reservations at once, and refuses the others, whose retries may arrive after the cutoff. It therefore keeps the first refused arrival until it has refused
nothing for 2 s, and counts all reservations until then as timely. Queueing them instead would need memory for each, since a write outlives its connection.

The same wait covers a storage outage that is too short to move the draw: it lasts until 2 s after a write quorum is back.

## Measured

3,000 vetted keys reserve at the opening, each on its own connection, with a cutoff of 5 s. The coordinator runs for 40 ms of every 500 ms, and the log needs 8 s.
In one run each, 0.5.0 made 1,440 keys late, and this rule none. A first version of that check showed no gain: its keys shared 200 connections, so most of them really sent late.
100,000 keys were not run again.

## What it costs

- If an established key is absent, the cutoff ends with the next heartbeats, up to about 1 s later. A reservation in that time counts too. That is safe, since it is in the sample.
- A flood of reservations can postpone the cutoff, by at most half of the remaining commit window. Before, it could make honest keys late. Newcomers that need a held slot start later then.
- A reservation that is sent straight to a coordinator has no such protection.
