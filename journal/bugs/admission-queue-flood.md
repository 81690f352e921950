# A flood of the admission queues held back commits and reveals

- **Found by:** a tester who did not write [the fix that added the queues](flood-reopens-reveal-window.md).
- **How it showed:** 3,000 connections with empty commits, beside 32 for `/metrics`, kept the commit window open. With empty
  reveals, 0 of 4 uploads that began before send-by counted.
- **Cause:** Every route had eight requests per iteration, whatever they cost. `/metrics` made an iteration take 40 ms,
  so a cheap route got a few hundred requests a second, and its backlog was older than the margin.
- **Fix:** Commits and reveals get 256 per iteration, and `/metrics` one. A waiting request is not read further. Beyond
  2 MiB of bodies per admission, a large one gets `overloaded` and loses its connection.
- **Failed attempt:** Large bodies first skipped the queue. A tester's flood of 16,385-byte bodies then reopened the reveal window.
- **Open:** The wait still grows with the number of connections. 8,000 on each of two nodes, on four shared cores, delayed the
  close of the commits, and so the reveal window, by 5.2 s. One read of each connection is also in memory at once: on loopback,
  2,000 unsigned uploads added 412-550 MiB, against 982 MiB in 0.3.0, until [that was bounded](unsigned-uploads-take-memory.md).
- **Why the wait stays (an argument, not measured):** A node cannot tell an empty commit from a real one before it has read it, so reading all
  timely requests takes time in proportion to their number. Closing the window earlier drops real commits that wait behind the flood; a similar
  change [lost two](commit-burst-moves-deadline.md). A limit on connections refuses honest keys instead, since they are anonymous until read, and
  one per address also refuses the keys behind a proxy or NAT. The delay loses nothing.
- **Test:** `tests/storage/test_repeated_commits.py::test_flood_of_metrics_does_not_hold_back_the_queue_of_commits`,
  `tests/service/test_floods.py::test_bodies_of_queued_requests_stay_in_their_sockets`
