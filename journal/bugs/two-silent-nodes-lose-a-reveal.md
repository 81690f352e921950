# A reveal that began before send-by is lost at two silent nodes

- **Found by:** a tester who did not write the code, with the [fault matrix](../release-check-5.md).
- **How it showed:** On an overloaded machine, a site with two of five storage hosts went silent 7 s before the reveal deadline. A standard client had begun its upload 1 s earlier,
  and its first two nodes were in that site. It was refused as late 88 ms after the deadline. The round's other 29 such uploads counted. The run kept no trace of that client; the check now does.
- **In the simulator,** which has no sites: 60 uploads of 1.2 s would end 0.6 s before send-by, and two of five nodes drop all packets from 20 ms before that end. On three seeds, 6, 5 and 6 were lost.
  With one silent node, none was. That the real run had the same cause is likely, but not shown.
- **Cause,** by reading: leaving a silent node takes a probe's interval and its timeout, about 2 s, and each grows by twice the last probe's latency. Two such nodes and the repeated upload exceed `failover_ms`.
- **Confirmed** by a tester on real nodes: 3-4 of 50 reveals were lost in each of three runs.
- **Fix:** The third node credits the time lost at the first, for its [proof of the upload's start](../upload-clocks.md). None of the 50 is lost. The client moves no faster than before.
- **Test:** `tests/client/test_simulated_uploads.py`.
