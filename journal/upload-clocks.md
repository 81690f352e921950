# Each upload has a clock that stops while storage delays it

## The problem

Version 5 gave an [allowance](upload-allowances.md) only if probes showed that most hosts were congested or had been cut. A link that was merely full
[earned none](bugs/overload-refuses-early-reveals.md), and neither did a [restart](bugs/restart-loses-slow-upload.md). Clients answered a busy node with
[redirects and second uploads](bugs/reveal-moves-collapse-full-links.md), which lost half of a load that plain requests delivered.

## Rules in version 6

These add to [those of version 5](window-closing.md#rules-in-version-5). An upload is timely if its start plus its own sending time is within the deadline.
Its node stamps it with the deadline, and lists it as pending until then.

| Time that is not the sender's own | Guard |
|---|---|
| From the arrival of a request with `Expect: 100-continue` until the node answers that | A repeated request counts only on a full link. |
| While unread bytes fill its socket | Only for new bytes. |
| While valid bytes fill the link | Only as far as it gets an eighth of the mean rate of the flows; later bytes can make up for a stall. |
| From its start at a node that has failed until its start at the next | It was advancing and on schedule there under 15 s ago, by that node's signed proof. The next node finds the first down, slow, restarted or silent, and credits one move. |
| A cut of its node from a running log | It stopped within 1 s of the cut's start. |

An upload that starts in the last half of the retry margin gets this only if it has asked for its turn. A pause after the deadline ends the allowance, once it
exceeds the delay so far or 13 s. No allowance exceeds ten reveal windows, or 5 minutes if that is more; the seal follows within `drain_timeout_ms` of that.
In a healthy pool, a sender gains only the node's time to read its request and its bytes, and a wait while the queue's limit doubles every 0.5 s.

A link is *full* from 80% of its capacity until under 60%. The capacity is `storage_bytes_per_s`, or a rate above an eighth of that at which probes lag.
Below an eighth, most hosts must report congestion, as before; a single host has [a rule of its own](bugs/single-host-overload-loses-reveals.md).
It is also full while [uploads lag together](overload-detection.md), which has replaced a rule for a constant rate.

A node's heartbeats say whether it has delayed reveals. If it then fails, the seal waits twice the retry margin, so that their workers can register at another node, even one that has closed. That [ends early](deadline-to-results.md#a-failed-node-with-delayed-reveals) if it has named them.
The seal skips a node only for a probe that began after the deadline. The commits stay open for a silent node until it is down, within `failover_ms`, and for a live one up to `drain_timeout_ms`.

## Options

| Option | Result |
|---|---|
| Only a queue, with credit for the wait | Not built. Admitted uploads share the link with copies and plain requests, and one alone on a slow link never waits. |
| Only credit for a full link | Not built alone, but seen whenever the queue admitted everyone: at five times the capacity, 848 of 1,436 small reveals were late, because copies and probes stalled too. |
| Queue by not reading | Not built. The kernel takes a whole update anyway, which a [busy node needs](reveal-stamps.md). |
| **Both, with `Expect: 100-continue`** | It costs one round trip, so a client skips it in the last 0.5 s, and after send-by with an update of up to 128 KiB. |
| Keep partial files over a restart | Not built. It does nothing for a lost host, and a worker cannot know whether to wait. |
| **A proof of the start** | One rule for every failure that peers can see. The round ends later by up to one upload per failure. [Three faults remain](bugs/moves-without-credit.md). |

The congestion probes stay: on a very slow link, nothing else tells a slow node from a slow sender.

## Measurements

Three hosts with three replicas, downlinks shaped to the declared rate, and standard clients that all start when a 20 s window opens. The validator was stopped.
A load of 1 needs the links for the whole window. The ratio is the time until the last receipt over the time for the updates' bytes; packet headers alone make it 1.05.
Each case ran once, on four cores of a machine with a load average of 40-55.

No reveal was lost in any of these runs. A star marks one from before the last changes to the queue or the copies.

| Update and link | Load 0.7 | 1 | 2 | 5 |
|---|---|---|---|---|
| 70 kB, 8 Mbit/s | not run | 1.20* | 1.17 | 1.38* (1,436 keys) |
| 870 kB, 24 Mbit/s | 1.10 | 1.08* | 1.06 | 1.06 (345 keys) |
| 2.2 MB, 48 Mbit/s | not run | not run | 1.34* | 1.05 (276 keys) |
| 40 MB, 100 Mbit/s | not run | not run | 1.18* | 1.05 (31 keys) |

Before slow copies were awaited, the last column had 1.55 with 870 kB and 1.71 with 40 MB. With 70 kB, the waiting clients' probes take a large part of so slow a link, and failed ones start further transfers.
At a load of 2 with 870 kB, links of half the declared rate gave 1.22, and a node that was killed 5 s after the deadline 1.27*.

## Wrong guesses

- That the queue may admit four times as many bodies while the rate is low. The requests' own heads and the lost packets kept it low, so it admitted all. It now doubles, and only while the rate rises.
- That all bytes on the link were counted. [Warm-ups](bugs/warmups-fill-slow-link.md) were not.
- That probes find a link which is slower than declared. With half the declared rate on a path that probes did not take, 24 of 138 were late. The rule for a constant rate left 1; keeping its result until the seal, none.
- That only reveals waste a full link. A slow third copy was given up, and then repaired: 1.65 times the bytes with updates of 40 MB.
- That asking for a turn is free. With starved clients, 161 of 2,000 reveals that began 1.2-1.5 s before the deadline were late, and none with 0.5.0.
- That a wait is always the node's doing. Repeated bytes or requests could keep a clock stopped, and so could [moves between two nodes](bugs/start-proofs-chain-across-cut.md).

## Cost

A node that lags alone no longer hands its reveals off, except by the worker's duplicate at send-by. What that costs at full size is not measured.
`benchmarks.reveal_overload` on the same busy cores took 14-20 ms of storage CPU per receipt, against 16.6 ms in one run of 0.5.0. With the final client, one run refused none;
another refused 373, whose starts were not traced, while its clients ran up to 2.6 s late and so partly past the deadline.
On a full link, a key that sends at an eighth of the others' rate cannot be told from one that the link delays.
