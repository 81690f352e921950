# A slow uplink of the leading coordinator stopped the log

- **Found by:** a tester who did not write the code.
- **How it showed:** With the leader's uplink at 100 kbit/s for 75 s, 95, 62 and 33 of 150 writes through the two healthy
  coordinators failed, and the commit deadline moved by 41, 20 and 10 s. Nothing was lost. A throttled follower has no effect.
- **Cause:** From the code: enough heartbeats pass to prevent an election, while appends and barriers time out. The supervisor
  acts only on a member without a leader.
- **Failed attempt:** A follower called etcd's `transfer-leadership` on the leader after three checks in which the leader's status
  took over an election timeout, while a majority answered in a quarter of one. In three runs, 16, 15 and 8 of 150 writes failed,
  and one deadline moved by 7 s. That is better, but far from the promised second. None of seven calls returned success: six
  timed out, and one found another leader. The call and the handover both need the slow link. etcd also drops proposals during a
  transfer, so a false trigger would itself cause an outage. The change was not tested under general overload, and was reverted.
- **Fix:** The leader's supervisor probes its uplink, and pauses its own member until the others have elected a successor. [The design](../slow-coordinators.md).
- **Test:** `tests/replication/test_slow_uplinks.py`. It replaces an expected failure that throttled only the leader's Raft port in a
  local proxy. That proxy's kernel acknowledged every byte at once, which no slow uplink does.
