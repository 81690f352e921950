# A worker left a slow upload when its node briefly lost the log

- **Found by:** a tester who did not write the code, as a regression of [separating faults](restart-and-pause-repeat-window.md).
- **How it showed:** Twelve uploads needed 33 s each. One of three nodes restarted, and another was later cut from the coordinator for 5.8 s.
  Four got a receipt, and the window was not repeated. The cut alone lost four.
- **Cause:** A worker moved as soon as its node reported no connection to the log, even if a new upload could no longer finish. The state machine assumed 10 s.
- **Fix:** An upload that advances and is timely stays on such a node while a new one would be late. The worker tries a second node beside it
  once, and moves if that is timely.
- **Failed attempt:** Staying without that comparison. A tester showed that 4 of 4 workers then stayed on a slow node that was cut off for good.
- **Limit:** The four uploads of the restarted node are still late: after a minority's failure, a repetition must fit into the time that is left.
- **Second cause:** If both transfers share the worker's uplink, the comparison halves the first one's rate. It then looked late, which counted as failed, and any
  transfer that advanced replaced it: 4 of 4 uploads of 34 s with a cut of 9 s. Keeping the first regardless did not help, since a comparison took up to 5 s per node.
- **Second fix:** An advancing transfer is never taken as failed, only ranked by its end. Each cause gets one comparison, of at most 2 s. In the simulation,
  24 of 24 uploads on a node that was cut for 13 s were late before, and none is now; the comparison sends 4% more bytes instead of 15%.
- **Third cause:** With real sockets, whose uplinks `tc` limited to 0.5 Mbit/s, that fix changed nothing: 4 of 4 were late. A cancelled request is only
  closed, so asyncio and the kernel went on sending its buffers, and halved the first transfer's rate for another 5 s or more. The simulation has no such buffers.
- **Third fix:** The loser's connection is reset while the winner needs the uplink. All four then ended 4.3 s before the deadline, and 4.0 s under TLS.
- **Cost:** One more transfer for 2 s, which takes 1 s of a full uplink.
- **Tests:** `tests/client/test_simulated_uploads.py`, `tests/client/test_timely_transfers.py`, `tests/storage/test_reveal_client.py`
