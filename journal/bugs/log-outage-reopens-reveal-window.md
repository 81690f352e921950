# An outage of the log alone reopened the reveal window

- **Found by:** a fault run in network namespaces.
- **How it showed:** The coordinators lost their quorum 0.5 s before the reveal deadline. The window reopened for 25 s, although storage
  had received throughout. Reveals that were sent 1 s late were merged, and their pay vested.
- **Cause:** Every long gap in the log counted as an outage, unless a quorum's heartbeats from after the deadline preceded it.
- **Second cause:** The pool time stood still while no coordinator ran, and the nodes then moved their stamps back with it. After a
  restart of all coordinators from 8 s before the deadline, a reveal that was 1 s late counted without any extension.
- **Fix:** [Nodes report their own interruptions](../window-closing.md), and a silent log is none. In a reveal window, the first writer after an outage
  catches up with the nodes' clocks, at most to the deadline.
- **Third cause:** A node that a running log had missed reported the whole gap, although workers reached it. It now reports only the parts
  [without a worker](../window-closing.md#a-cut-between-storage-and-the-log).
- **Limit:** A cut between the workers and storage is not seen during a log outage. The servers then receive exactly what they would from workers
  that send late. Release 0.4.0 extended the window after every log outage, which is this bug.
- **Tests:** `tests/storage/test_log_outages.py`, `tests/protocol/test_simulated_deadlines.py`
