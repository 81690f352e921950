# A killed node's etcd still held its files

- **Found by:** the random fault runs, seed 102015.
- **How it showed:** `umount` of a killed coordinator's disk failed with "target is busy", which ended the run.
- **Cause:** `kill_node` took a child for dead once it was a zombie. Linux reports that when the main thread has exited,
  but the last thread releases the files and ports. `hearthline up` uses the same function before a restart.
- **Evidence:** The seed's own holder was not recorded. With etcd on a busy core, 4 of 60 kills gave the same error, each
  with a zombie main thread and running other threads. On cores that etcd shared with `umount`, threads remained after 30 of 210 kills, without the error.
- **Fix:** A zombie with further threads counts as alive. Then no thread remained and no `umount` failed in 60 kills.
- **Rejected:** Repeating `umount`, or a lazy one. Both would hide a process that outlives its node.
- **Cost:** A kill waits for those threads.
- **Test:** `tests/local/test_processes.py::test_process_is_alive_until_its_last_thread_exits`
