# Giving each storage node the work that it can carry

## The problem

Each node had an equal share of the reveals and copies, so the slowest machine set the seal: 6.1 s in the [storm](scale-runs.md). In a quarter of it, one machine lost 50-60% of its
CPU time to the hypervisor. It still got 185 reveals, and received 50-77 MB/s of copies while it sent 14-21. The others were half idle. With a site's servers killed, the seal took 14.2 s.

[Hand-offs](lagging-storage-nodes.md) had failed for two reasons. They moved a reveal after its bytes had arrived, and a node compared itself with only two peers.

**The limit.** The last reveal starts 1 s before the deadline, and takes about 0.5 s on a node without a queue. So the seal is immediate while the *sum* of the nodes' capacities covers the peak.
Beyond that, it is the excess work over that sum. With equal shares, it is the excess of the slowest node over its own capacity.

`benchmarks/unequal_sites.py` reproduces both cases: 15 nodes in three sites 80 ms apart, each held to 0.21-0.42 cores, and 450 reveals of 2.2 MB in 20 s. A reveal costs about 70 ms of storage CPU,
so the peak needs three quarters of all nodes' capacity, and 1.1 times that of two sites. A *starved* node has 0.075 cores.

## The design

| Part | Rule |
|---|---|
| Backlog | The age of a node's oldest reveal without a copy, or of its unread bytes. The time to drain the queue replaces that if it is longer, up to three times the age. Its peak decays with a time constant of 8 s. |
| Pool-wide view | Each heartbeat carries the backlog, and its answer has those of all nodes, and the silent nodes. No rule of the log uses them. |
| Threshold | Work leaves a node whose backlog exceeds 1.5 times the other node's, plus an eighth of the time until the deadline (0.2-3 s). Over a further 0.4 s, the share that moves rises from none to all. |
| Reveals | Instead of `100 Continue`, the node names the better of two random nodes of its site. That happens once per reveal, before any byte, and only from 512 KiB on. |
| Their deadline | The referral has a start proof, and the next node credits the move if it took at most 1 s. None is issued in the last 0.4 s, or with less time left than the other node's backlog above 0.5 s, up to 4 s. |
| Copies | A lagging peer is replaced within its site. Substitutes follow each member in a ring, and two have warm connections. A peer that has been silent for 1 s is tried last. |
| Reads and sums | Each response names the nodes that are far behind the median, and clients try those last. |
| General overload | Until the seal, each response has the median backlog above 0.5 s. Clients add it to the timeouts after which they hedge, abandon a transfer, or check a route. |
| Repairs | From 30 s before the deadline until the next idle time, a node repairs only blobs of which no other target has a copy. |
| Homes | A worker that is away from its preferred node checks it again before its commit, if that has 10 s to spare. |

## Each change

Seal in s after the deadline. Variants ran alternately on six cores of a busy machine, where the same work took 28-42 CPU seconds, so single runs differ by seconds.

    python -m benchmarks.unequal_sites DIRECTORY --repeats 1 --seed SEED OPTIONS

| Options; seeds | Before | With a part left out | All of the first version |
|---|---|---|---|
| `--starved-nodes 2 --last-workers 25`; 11-13 | 10.7, 9.3, 9.0 | No referrals: 8.9, 13.2, 8.0 | **1.6, 2.4, 1.5** |
| `--fault kill-site`; 11-13 | 11.8, 8.0, 5.8 | Full repairs in the burst: 4.3, 5.1, 8.1 | **2.3, 0.3, 5.9** |
| `--fault silent-host --starved-nodes 2`; 1 | 10.3 | | 1.1, before referrals had a credit |
| `--fault kill-site --quota 0.2`; 2 | 22.8 | | 15.2, likewise; every node was saturated |

Moving only copies and reads gains nothing at a quarter of the median speed: the node's own reveals are already too much. I did not measure the ring or the readers' list by themselves.

**A lost site started a full repair in the burst.** Two failed hosts anywhere counted as "one more fault could destroy a blob", although every blob still had two copies. Storage used 46-56 CPU seconds instead of 30-32
in seeds 11 and 12. On real machines, the repair's targets received 150-240 MB/s while their workers waited for the mean.

## A livelock on real machines

The first version then ran on a quarter of the storm, with a site killed and six survivors at 40-70% steal. **The seal took 33.1 s.** All nodes were overloaded until about 14 s. One then sent nothing for 15 s,
with about 25 reveals left, and at last sent 66 MB/s. Its log had "no progress for 10 s" for every peer that it tried, three times over. I read the causes from that and from the code, and did not reproduce the standstill itself:

- The transfer queue granted four chunks per iteration of the loop, or one in four while reveals arrived. A starved loop has few iterations, and a cancelled transfer used up a grant. Now each 20 ms of an iteration gets one.
- A copy that waited for its *own* node's grant counted as a stall of the peer. It was hedged on a new connection, abandoned after 10 s, and queued again at the back.
- Busy nodes looked silent: the 16 survivors accepted 7,568 connections in 27 s, most for route checks and hedged reads. Hence the longer timeouts in a general overload.
- A worker probed the recommended node for 0.5 s, and else went back. That failed for 26% of the traced referrals, each time with a further handshake at the lagging node. The probe is gone.
- Ages grow at almost 1 s per second on every overloaded node, so they hid a threefold difference in speed. Hence the time to drain.

With `--fault kill-site --starved-nodes 2 --starved-share 0.3 --readers 3 --last-workers 25` and seeds 23-25, these changes together took the seal from 10.9, 4.6 and 10.2 s to **7.0, 1.5 and 2.8 s**.
Both versions refused 15-16 of 1,350 reveals, all begun in the last 2 s.
The final code, with the other changes of this release, sealed the first row's seeds at **0.5, 0.4 and 0.04 s**, and a cut site at 1.1 s, as before; that is the wait for two probes of its nodes.
On saturated links (9 MB, as in [the earlier test](lagging-storage-nodes.md#when-all-nodes-lag)), the seal took 11.6 and 12.5 s against 11.1 and 18.7, and nodes received each update 3.1 times in both.

## Wrong guesses

- **That a move is free because it carries no bytes.** With 70 kB updates in a general overload (`benchmarks.reveal_overload`), two of three runs refused over 100 of 2,000, against none before. I did not trace them.
  A handshake costs about as much as such a reveal, so they are no longer referred. Side by side, neither version then refused any in three runs. With clients that ran 1.8-3.2 s late, the new one refused 31-461; the traced ones began in the last 1.5 s.
- **That 1.5 s before the deadline is late enough for the last referral.** A twentieth of the storm's keys start exactly 1 s before it. Moving those needs the credit.
- **That a worker reaches whatever node its home does.** [It may not](bugs/referral-to-unreachable-node.md).
- **That a node without work is a good target.** The weakest sheds everything, soon looks idle beside overloaded neighbors, and then gets all their referrals. Peaks first decayed in 3 s.
  With starved nodes alone, 3 s and 10 s did not differ (0.8, 1.4, 2.0 against 1.2, 0.7, 2.9), so 8 s is a guess.

## Not built

| Option | Why not |
|---|---|
| Weights for homes, from earlier rounds | The busiest machines change with every round, and steal within one. |
| Backlogs in the status | Each change would wake every long poll, and a worker's status is seconds old at its reveal. |
| A second upload for a reveal that already waits at a slow node | It would shorten what remains below. The pool-wide view could make it safe now. |

## Costs, and what remains

- A key whose home lags can gain up to 1 s past the deadline by moving slowly. If the recommended node has just failed, a reveal of the last 2 s is lost, as at a failed home.
- Substitutes' copies are moved back in the next idle time. After a site's loss, the third copies of earlier updates wait for that too.
- Workers stay within a site. A site with too little capacity gets no help from the others, except with reads.
- Reveals that a node has already accepted stay there, so a spike that meets a weak node just after its peak has decayed still costs 1-2 s.
- The nodes that join the sums are fixed for a round, whether they lag or not.
