# From the last reveal to the stored model

## Problem

In version 2, five seconds of sequential steps followed the last score: leaf sums, merges, a root sum, the mean's relay, the step
vote and the model. With 40 MB updates, scoring ended at 17 s and the leaf sums at 36 s, because a validator fetched whole
updates only after their leaf had locked.

## Small updates

`benchmarks/simulate_rounds.py` runs 20,000 workers and 400 validators with 15% colluders, 5% paused, a log cycle of 0.25 s, and the
loss of the leader and a storage node at -2 s. It models validators' links and processors. Storage has fixed delays and no load.

| Seconds after the deadline | Bound | Three seeds that tuned nothing |
|---|---|---|
| Wave closed | 0.35 | 0.30 |
| Leaves locked | 1.8 | 1.91-2.37 |
| Ranges summed | 2.25 | 2.35-2.63 |
| Mean logged | 2.6, on all nodes | 2.71-2.99 |
| Step chosen, and final | 3.05 | 3.60-3.89 |

Version 2 took 7.0 s in a similar simulation. Each change by itself, as the time that three other seeds lose without it:

| Change | Gain, s |
|---|---|
| Close the wave without a silent storage node; only finality waits for the seal | 1.22, 0.59, 1.04 |
| Store the two largest candidates during the step vote | 0.50, 0.50, 0.49 |
| Range assignees download each leaf sum when it is logged | 0.33, 0.31, 0.30 |
| Sum a leaf at its quorum, and again if a weight changes | 0.29, 0.28, 0.29 |
| Two assignees per leaf sum and four per range sum, instead of one and two | 0 against the default colluders |
| Three sets of range sums instead of one | 0; an assignee makes 152 requests instead of 457, which the simulation does not price |

Colluders that answer until the deadline and then ignore their sums delay the leaf sums by 0.3-0.6 s, with one assignee as with two,
so a leaf sum now has one. Colluders that report late or not at all in the last wave make a round take 5.2 s.

On 24 real machines with a tenth of the load, the first run was final at 3.3 s. Its range sums took 0.9 s, where the simulation has
0.26. The likely cause is the storage node that holds the most leaf sums by chance, so they now rotate over the nodes.

A full-size rehearsal on real coordinators then showed what the simulation does not price: each wave costs every coordinator about 1.2 s
for its 3,500 reports, and the wave that closed at -3 s was still being logged at the deadline. Waves now close at -30 s and -5 s instead of
-30, -10 and -3 s. The larger last wave costs 0.30, 0.35 and 0.71 s in the simulation, which is therefore final at 3.95-4.35 s. A report's
input digest also hashes the leaf's updates once instead of seven times. Smaller optimizations of the state machine were within the noise.

| Not built | Why |
|---|---|
| A member derives provisional weights from its own report | It saves a log cycle that grace hides, and misses the rows that other members find false. |
| Range sums that accumulate over all waves | A replacement would read the whole round. Storage adds the waves instead. |
| Vote on the mean before its digest is logged | It saves 0.25 s, but voters could not verify their download. |
| Measure only the largest step if it lowers the loss | The limit on overshoot needs every loss. |
| Store candidates as cache, and promote the winner | A pool that is down for the next round could lose its model. Candidates are durable instead, in a directory of their round. |
| Add updates in cache-sized blocks | 395-872 ms against 519 for 22 updates of 40 MB, on a busy machine. |

My first version gave a range to four consecutive validators. A test with nine absent neighbors stalled two ranges, and colluders
could have chosen such keys. The order is now secret. A bookkeeping error once declared an empty list of sums complete, so the
state machine now also compares the sums' total checksum with that of the weighted updates.

## 40 MB updates

With previews, nobody holds a leaf's updates, so sums need not follow leaves. Each update goes on arrival to the next reliable validator,
which downloads it behind its previews. With 1,000 workers and 20 validators at 118 MB/s, the links are full from about -15 s to +18 s.

Three seeds that tuned nothing are final at 23.0-24.3 s, and a validator reads at most 6.9 GB. Colluders that ignore their sums only after the
deadline make that 29.2-31.1 s. The step vote takes 5 s of it, since each of 20 validators measures every step.

| Change, by itself | Gain, s |
|---|---|
| Download updates and sums as they are announced | 8.0, 6.3, 5.8 |
| Move a suspended validator's updates to the others' sums, instead of opening six new ones | 4.4, 3.8, 1.4 |
| One assignee per range before the deadline and two after it, instead of four | 2.0, 3.7, 6.6 |
| Store candidates during the vote | 1.25 |
| Choose the downloader with a model of each link (commit 9c6d891, removed) | -0.3, -0.6, 0 |

Timeouts were the hard part. An honest validator's updates wait behind its previews for 15 s. Treating that as a stall split five
sums, marked their validators unreliable, and cost 4-7 s. A downloader's time now starts with its last answer to any task.

The first run on 126 real machines took 44.6 s. Eight storage nodes drained for 15 s, and the leaf sums ended 18 s after scoring. Link samples showed that
the first wave's sums left 20-45 s after it had closed, half of them just when the last wave closed. That fits leaves that waited for in-round
audits, which the simulation lacked: one such leaf holds back half of the sums. A colluder's wrong sum then surfaced after the deadline, and
the updates of five validators were downloaded again. Such leaves now get provisional weights. The last wave also closes after a task timeout at the
latest, stragglers join existing sums, and a late sum gets one further assignee at a time.

With open audits and a validator that pauses at -1.5 s, six seeds take 25.3-31.8 s with waves at -30 and -5 s, and 25.3-29.2 s with only the first, so
rounds with previews have only that one. Three further seeds take 26.6-29.2 s. The simulation never showed most of the real run's loss: the provisional
weights alone changed three seeds by +4.3, -1.1 and -1.6 s.

Grace follows the declared speed. Members that fall silent in the last wave cost 46-49 s with an `evaluation_time_ms` of 2.5 times the
slowest validator's, and 27-29 s with the true one.
