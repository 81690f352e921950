# The benchmark harness

The harness has to run the same code on one machine and on 120, train 16,000 honest updates a round,
and return enough evidence to check the promises. All timings below are from a 32-core machine that
other jobs shared.

## Synchronizing machines

| Option | Outcome |
|---|---|
| A controller that sends commands to agents | Not built: a second distributed system, with its own failure modes during a power loss. |
| A start time on the command line | Kept as an option. Alone, it either idles every machine for a margin or starts without a slow one. |
| Barriers in the pool's log | Chosen. A machine deposits a stake below the minimum for a key of its own. It is idempotent, survives coordinator crashes, and needs no new endpoint. |

The genesis record has no validators, so no round can open before the harness has paused the pool.

## Sizing the commit window

The deposit's amount carries the training time that the machine measured, so the window fits the
slowest machine of the run and not the one that prepared it.

Wrong guess: that validators' start-up, at a lower priority, would not disturb the measurement. With
20 self-tests running, one stand-in update took 18-33 s, against about 13 s in the round that
followed (other jobs' load varied too), and the window came out at 1,244 s. Generators now start
after the self-tests.

An honest stand-in update takes 5.5 CPU seconds. A poisoner first fits its direction, once per
generator, in 11-15 s, so a generator with attackers is allowed three more updates.

The opposite error remains possible. A window sized on an idle set of cores lost 897 of 2,000
commits when other jobs raised the load average to 150. Such keys are reported as a warning, and the
run goes on, since a slow worker breaks no promise.

## Keeping the history small

A record of 20,000 updates is over 10 MB, and the history has to fit in 400 KB per machine. Each key
therefore records only its own result, with 48-bit digest prefixes, and the checker compares the
totals with the header. A machine with 40 keys, 5 validators and a probe wrote 10 KB in three
rounds; 2,000 commits and 1,103 reveals on one machine took 42 KB.

Probes read each coordinator ten times a second. Of a sequence of equal answers only the first and
the last are kept: a stale read is found from the earliest end of a newer answer and the latest
start of an older one, and those two survive. Probes bypass the client's rule that a status never
goes backwards, which would hide the very fault they look for.

## Checking scores

`verify` shows that the model follows from the recorded scores, not that the scores are right. With
every validator running `censor_honest`, `verify` passes and no jury sits. The load generators
therefore recompute their own keys' measurements after the last round, which spreads one seventh of
the committees' work over every core. That run is a test, and ends in `disputes/wrong-measurement`.

## Late messages

An outage can extend a window after a "late" message has left, and then paying it is right. Late
senders are therefore not labelled as attackers. They record the pool time that a coordinator showed
before they sent, and the checker compares it with the deadline in the final header.
