# What validators say outside a round

**Problem.** A validator spoke only through the tasks of an open round. So the pool could not tell a starting validator from a dead one,
and nobody measured the last model. On a tiny pool with three validators, all three were "not connected. Have them restarted" for the first 7 s,
and the final figure was the loss before the last round.

## The loss of the latest model

| Option | Why not |
|---|---|
| Add the evaluation set to each step's vote | It doubles the passes between the mean and finality. |
| Show the next round's vote | It comes a commit window later, and never for the last model. |
| Open an empty round after the last one | It needs a rule, and a paused pool opens none. |
| Evaluate in `status` or on a coordinator | Servers have no torch, and a 1.3B model needs 8 GiB. |
| **Signed heartbeats outside the log** | Chosen. No rule depends on them. |

All 400 validators of a large pool need not repeat one number, so the model's digest draws 15. The figure appears once eight agree, which 15% colluders
achieve for one model in 1,600 (calculated). They would falsify only a display until the next header. A plain median of the reports so far would let the fastest liar set it.

An evaluation cannot be interrupted, so it starts only between rounds, or while `evaluation_time_ms` fits into the rest of the commit window. The next round's vote reuses the result, so
in a pool of up to 15 validators the work only moves from the scoring to the commit window.

## Presence

A heartbeat goes to one coordinator, and readers merge what all of them know. A validator with an open stream and no loss to report sends none, so a
running pool of 400 gets 15 per second. Heartbeats do not count when the writer logs offline validators: a killed validator would keep its grace period for 10 s longer.
The model loads on a thread, because it blocked the event loop, and with it the heartbeats.
