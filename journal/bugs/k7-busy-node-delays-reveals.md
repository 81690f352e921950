# K7: a busy storage node made reveals late (fixed in the product and in `bench`)

**Found by** one `bench` run of 0.3.0 with 200 workers, 20 validators and two of five coordinators crashing, which lost 17%
of the honest updates. Its command and logs were not kept, so it is an inference that it had the cause below.

**Runs.** All had those counts, and four cores of a machine whose load varied. Most had one round:

```sh
printf 'audit_fraction = 0.01\n[init]\nshard_sequence_count = 4\n' > short.toml
hearthline bench --scenario short.toml --workers 200 --validators 20 --coordinators 5 \
    --crash-coordinators 2 --rounds 1 --commit-window-s 65 --reveal-window-s 5
```

| Code | Updates; reveal window | Late reveals of 200 | Of those, still in the load generator at the deadline |
|---|---|---|---|
| 0.3.0 | `tiny`, with attackers; 30 s and 6 s | 0, 0 | |
| 0.3.0 | 2.2 MB; 20 s and 8 s | 0, 0 | |
| 0.3.0, before any crash | 2.2 MB; 20 s, alone and beside another pool | 0, 13 | |
| 0.3.0 | 2.2 MB; 5 s | 10, 22 | 0, 0 |
| Before this fix | the same | 125 | 36 |
| With the larger buffer | the same | 50, 47 | 31, 38 |
| With both changes | the same | 48 | 43 |

No commit was lost, and every late reveal whose trace was read had started after the send-by time.

**Cause.** Storage nodes had too little CPU, and took seconds to read a body. TCP's receive window then held the bytes back at the
sender, so the last one arrived late. A node also answered `overloaded` and sent the reveal to an equally busy one.

**Wrong guesses.** The crash, log gaps in the commit window, and slow training. The loss needs none of them.

**Fix.** After a commit, the node enlarges that connection's receive buffer to a whole update. The kernel then takes and stamps
the reveal without the process. A node does not redirect a reveal for lack of capacity if it already has the bytes.

**A regression against 0.3.0** remained, with two further causes.

- The fix of `unread-downloads-hang-round.md` had cut the servers' TLS buffers to two records, so nodes sent, hashed and
  buffered 32 KiB at a time. On shared cores, more probes then failed, and the load generators spent their time on new
  handshakes. The old sizes exceed that fix's limit of 300 kB per unread response. A node now sends four records at once,
  and processes all buffered bytes of a body as one chunk.
- After the deadline, a client cancelled its timely upload to a node that had failed a probe, or restarted it there, and so kept
  only late ones. It now keeps that upload for 15 s after the deadline.

| Code | TLS records to send, to receive | Late reveals of about 200 |
|---|---|---|
| 0.3.0 | 8, 16 | 7, 7 |
| Before | 2, 2 | 47, 74 (t), 54 |
| | 8, 16 (435 kB per unread response) | 3, 1, 2 |
| | 2, 16 | 57 (t) |
| | 8, 2 | 24 |
| Joined chunks | 2, 2 | 16 (t), 40 |
| Joined chunks | 8, 2 (up to 315 kB) | 7, 11 |
| **Joined chunks and the client's change** | **4, 2** | **15, 52** |

In runs with (t), a generator still trained in the reveal window, so later runs had commit windows of 85-100 s. Of the last
row's 67, the generators passed 61 to their sockets after the deadline, and the others at most 29 ms before it. They lack CPU time: the
validators take about a third of the four cores despite their niceness.

**Buffers alone did not fix it.** Only those of 0.3.0 removed the regression in every run, and they fail the test of the memory limit. Four
records and joined chunks have not been shown to help. Not tried: large buffers only for peers and for connections that have
committed; aiofastnet fixes their size when it accepts a connection.

**A later attempt** casts doubt on the buffers as the cause. Each row is one run on a loaded machine, and none was kept.

| Change | Late reveals of 200 | Median start lag of the last 75 |
|---|---|---|
| 8 and 16 records, as in 0.3.0, with the test suite on the same cores | 44 | 184 ms |
| OpenSSL uses the socket directly, without these buffers | 5 | 28 ms |
| All processes in one POSIX session | 20 | 89 ms |
| The load generators in their own POSIX session | 0 | 4 ms |

Direct use of the socket needs at most 186 kB per unread response, but discards received bytes if a reset follows them. Linux's
autogroups divide CPU time between POSIX sessions, and the generators share the validators'. In their own, they waited 1.5 s for a
core in the last 1.25 s, in total, instead of 3.2-3.7 s.

**The rest was the harness.** `bench` now starts its generators in their own session. These runs alternated, except that the fourth pair began with the old session. They had four cores,
the same buffers and a commit window of 85 s. Each was stopped after its seal, and no deadline moved.

| Generators' session | Late reveals of 200 | Largest start lag, ms | Slowest answer, s |
|---|---|---|---|
| The validators' | 11, 21, 0, 31 | 198, 462, 95, 332 | 68, 41, 41, 54 |
| Their own | 0, 0, 0, 0 | 73, 101, 32, 95 | 67, 85, 61, 54 |

The 63 late ones were scheduled at most 442 ms before the deadline, over 2 s after the send-by time. The generators finished passing 56 to their sockets
after the deadline, and the others at most 24 ms before it. The schedule, the sizes and the product's code are the same in both rows.

| Part | What remains |
|---|---|
| Product | With its smaller TLS buffers, it lost more than 0.3.0 in the old harness; they bound the memory of unread responses, and stay. On these four cores, receipts and the seal take up to 85 s. |
| Harness | Sessions have no effect without autogroups, or in a cgroup with a CPU controller. The one run in a single session suggests that `bench` then still sends late. |

The expected failure that demanded larger TLS reads was deleted: it asserted a buffer size, and no reveal was late with the present one.

**Limits and cost.** The buffer is bounded by `net.ipv4.tcp_rmem`, which by default holds a few MB, and a reveal on another
connection does not get it. Unread reveals use kernel memory. Not measured. `bench` runs one more fork server, with an RSS of 373 MiB.

**Tests.** `tests/storage/test_receive_buffers.py`, `tests/client/test_timely_transfers.py`, and
`tests/storage/test_bodies.py::test_buffered_reads_are_processed_as_one_chunk`. The size of the send buffer has none.
The session: `tests/bench/test_runs.py::test_generators_have_their_own_session_and_end_with_a_killed_run`.
