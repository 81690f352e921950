# A short pause made timely reveals late (K1)

- **Found by:** a tester who did not write the code.
- **How it showed:** After a pause of 4 s, a node refused 272 of 400 reveals that its kernel had received in time.
- **Cause:** It declared its sockets read after eight iterations of the event loop, each of which accepts 32
  connections.
- **Fix:** It first empties the accept queue. It does so before every advance of its drained time, because a deadline
  can now move.
- **Cost:** A flood of connections delays a node's confirmation by up to 8,192 accepts; not measured. Bytes that an
  overloaded link delivers late stay late.
- **Test:** `tests/storage/test_outages.py::test_timely_reveals_in_the_accept_queue_of_a_paused_node_count`
