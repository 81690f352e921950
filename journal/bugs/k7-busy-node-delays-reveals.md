# K7: a busy storage node made reveals late (partly fixed)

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

**Still open.** The load generators pass the last reveals to their sockets up to 0.5 s late, and the last is due 0.25 s before
the deadline. Those of 0.3.0 lagged less, so this scenario loses more than it did then. Why is unknown; it predates this fix.
The servers' smaller TLS buffers are an untested guess.

**Limits and cost.** The buffer is bounded by `net.ipv4.tcp_rmem`, which by default holds a few MB, and a reveal on another
connection does not get it. Unread reveals use kernel memory. Not measured.

**Test.** `tests/storage/test_receive_buffers.py`
