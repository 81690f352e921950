# A commit window stayed open while copies timed out

- **Found by:** a `bench` run with 2,000 workers, 40 validators and three storage nodes, beside other load.
- **How it showed:** Round 2 was still in its commit phase after six minutes of extensions, with 803 of about 2,000 commits. No
  node was down. To reproduce it, confine three TLS nodes to one core, and let 1,500 real clients commit 8 s before the deadline.
- **Cause:** Work that timed out was repeated at a higher cost, in two places. A node copied up to 1,024 commits at once, each on
  new TLS connections, so all slowed down together, were abandoned after 10 s, and counted as an outage. And each waiting client
  opened a TLS connection every 1.5 s, which it abandoned after 3 s. These handshakes alone used the nodes' whole CPU time.
- **Fix:** A node writes 64 declarations at once. Further commits keep their stamps and wait in order. They no longer count toward
  the limit of 1,024, since the reservations bound them, and are not copied if the log has decided them meanwhile. A client has
  one pending copy per node, and waits 15 s for a node that has accepted its connection. A connection attempt still ends after 3 s.

  | Code | Commits of 1,500 | Connections per node |
  |---|---|---|
  | Before | 0 after 55 s | 21,500 |
  | With the queue and the client's change | 1,264 after 56 s | 10,900 |
  | The same, with the attempt in `commit-burst-moves-deadline.md` | all; closed after 59 s | 9,800 |
  | Final; one node killed, commits at send-by | all; closed after 43 s | 7,800 |

- **Failed attempts and wrong guesses:** Pausing nodes does not cause it. With all clients in one process, their own handshakes were
  the bottleneck, so the gain of the queue alone is not known.
- **Elsewhere:** The copies of reveals already wait in order, ten at a time, and every overloaded run of K7 reached its seal, after
  up to 49 s. Clients do send duplicates to busy nodes then. Sums were not tested under overload.
- **Cost:** A node stores at most 64 commits per round trip to its peers. A copy on a connection that broke silently is repeated
  on that node after 15 s instead of 3 s. Neither was measured.
- **Tests:** `tests/storage/test_commit_bursts.py`, and
  `tests/client/test_home.py::test_hedged_request_is_repeated_only_until_a_node_accepts_its_connection`

## Can it still happen?

The window closed in every finished run, and no commit was lost. An overload still extends it by minutes. Each key's commit is logged once, so that load ends.

| Run with 2,000 workers and three TLS storage nodes | The commits closed | Commits |
|---|---|---|
| `bench` with 8 validators, all on three cores; two rounds | at the deadline | all |
| Real clients commit at send-by, with all servers on one core | 145 s late | all |
| The same, with one node killed | 111 s late | all |
| The same, beside six busy loops on that core | stopped 170 s after the deadline | 835, and 4.7 more each second |

Other tests shared the cores for parts of the first two rows. In the second, a node accepted 22,000 connections, of which 3,000-3,500 carried a request. In the third, 86% of its
profile was outside Python, probably in TLS handshakes. The clients ran in two saturated processes, so they may have abandoned more handshakes than separate machines would.

That `bench` found no violation, but its reveals overloaded the three cores: the rounds were final about 240 s after the deadline, and 390 and 44 reveals were late. It counts
294 and 26 of them as sent in time. In the eight traces that were read, the starved generator passed the last byte to its socket after the deadline.

A wrong guess: that the 3 s limit of a connection attempt causes this. With 15 s, a node accepted 14,700 connections, and the window closed 128 s late.

It is still open in version 6. `benchmarks.commit_overload` repeats the second row: on a busy machine, the commits closed 78 s late after 27,614 new connections, with 1,817 of 2,000.
Whether the other clients had reserved and sent in time was not traced. No deterministic test shows it yet.
