# An independent check of deadlines, slow links and cuts

A tester who wrote none of that code tried to break five promises: nothing acknowledged is lost, no late message counts, no round is partial, an honest
reveal that is sent by send-by is paid, and no healthy node is named. Extensions and stalls must be bounded.

The pools were `bench` runs in network namespaces, on three shared cores: the tiny model, 24 keys of which two send late, three validators, and unless noted
three coordinators and six storage hosts in three sites. Each ran once, for two rounds. Times are from the reveal deadline until the last worker has the model; 0.4-0.8 s without a fault.

## Finds

| Trigger | Effect | State |
|---|---|---|
| One client inside a cut around all storage | The round ended with 0 of 11 reveals, in the simulator. | [Fixed](window-closing.md#a-cut-between-storage-and-the-log) if most reveals are missing. A pool with such a client then accepted 22 of 22. |
| After that fix: a cut from the log of 2 s, or after the deadline, while most keys are late | The window reopened, and late reveals counted. | Fixed. |
| 60 idle connections, each with a body behind a long poll | Uplink probes and large item requests were refused. Reveals were not. With a replayed signed head, 500 connections held 324 MiB. | [Fixed](bugs/unsigned-uploads-take-memory.md); the burst now adds 68 MiB. |
| Relays that their client never reads | 64 held 67 MiB, so 32 staked keys could hold every slot and 2 GiB. | [Fixed](site-cuts.md#when-a-client-uses-the-relay). |
| All storage downlinks at 1.5 Mbit/s | All 22 honest reveals were lost, without an extension. | [Fixed](bugs/slow-majority-loses-reveals.md). |
| One storage uplink at 2 Mbit/s | 12.8-22.4 s in three runs, and the node is not marked slow. | [Fixed](bugs/very-slow-uplink-is-not-detected.md); 0.5-0.8 s in four runs. |
| A site of two hosts is cut off, and the leader dropped | 20.9 s; four reveals after send-by were lost. | [Fixed](site-cuts.md#a-site-that-is-smaller-than-a-write-quorum). |

## What held

| Attempt | Result |
|---|---|
| SIGTERM or SIGKILL of a coordinator whose etcd is paused, in a cluster of only the log | etcd ended within 0.03 s, the others appended after 3.6 and 2.2 s, and the member rejoined. |
| A follower is killed during that pause | etcd resumed after its 12 election timeouts, and appends resumed once the link was repaired. |
| The leader drops large packets and is killed; or is slow during a rolling restart | 0.6 s each, with no deadline moved. |
| The leader's downlink at 100 kbit/s | It stepped down; 2.5 s. |
| A slow leader and a dropped follower, for 20 s | The round waited, and late reveals stayed late. |
| All coordinators' uplinks at 1 Mbit/s | 7.9 s, and nobody was named. The leader stepped down once, without need. |
| Twelve busy loops beside a healthy pool | Nobody was named, and no leader stepped down. The workers could not train in time, and the reveal deadline moved by 38 s. |
| All storage downlinks at 50 kbit/s, with three hosts | The window was repeated, and every reveal counted. |
| One storage node without the log, one at 2 Mbit/s, and a killed leader | Nothing was lost, and no late reveal counted; 17.7 s. For about 1 s, an alert named a healthy node as cut from the slow one. |
| Early closing with a dropped node, a killed leader and two clock steps | Every reveal counted, and no deadline was extended. |
| 300 simulated rounds with random faults, of which 290 closed their commits early | No timely message was lost. |
| Endless cuts from the log in four rhythms, while most keys never reveal; simulated | The longest extension was 164 s, with the nodes cut off for 6 s of every 6.5 s. |
| 60 concurrent relays of 20 MB | 830 MB/s on 88% of a core; a status took at most 0.15 s. A staked key needs no cut to cause that load. |

With early closing, the checker once reported a late reveal. It was the one that closed the window, and its worker's estimate of the pool time was 26 ms past the new deadline.

Reading found no way to a late stamp through an adopted copy or a borrowed stamp: both need the whole, verified update and a peer's token.
An adopted reveal is copied again before it is logged. No run forced the receiver to fail between its copies and the log.

## The two limits

- **Workers cut from storage during a log outage.** It is unavoidable while a log outage must leave late reveals late: the servers see the same in both cases.
- **A TLS close before a stalled node reads.** `SO_TIMESTAMPNS` could give each segment its own time, but Linux merges unread ones. With bodies of 100 to 60,000 bytes
  on loopback, the body had the time of the 24 bytes that followed 0.5 s later.

## The changed tests

The two tests of those limits now assert the documented loss, and the other side of each. The flood of invalid uploads accepts `overloaded` only for forged ones.
The test of a cut between sites now reads the reveal, where it required a copy. The checker is unchanged.

One scenario is gone: a slow leader behind a TCP proxy on its own host. Its replacement limits a real link, needs root, and uses 4,000 instead of 1,500 bytes a second.
The kernel's counters do not see a link behind such a proxy, so that stall [remains](slow-coordinators.md#not-solved).

## Wrong guess

That a test of a round's peak memory had failed because a replica adopted a reveal. None had. Under load, glibc's freed buffers made the peak vary from 21 to 44 MB, also before these changes.
