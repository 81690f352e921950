# The fault test took a clear exit at the start for a crash

- **Found by:** the random fault runs, seed 102012.
- **How it showed:** A validator exited with "cannot read key file ...: Input/output error", which failed the run.
- **Cause:** The seed has two `failing_disk` faults of that validator. The second waited for the first, and so began just after the restart.
  The test allowed no exit, and did not restart the node.
- **The product is right:** A node cannot run without its key or its directory's lock. Started from the command line on a failed disk, each of
  the four roles exited with 1 and one line that names the file and the error. After a remount, the keys were unchanged and the pool
  finished a round. The systemd units restart a node after any exit; `up` stops after three consecutive failures.
- **Fix:** The test accepts an exit only with code 1, EIO in the last line, and no start-up message from that process. It then restarts the node
  with its host, and all checks apply to it. Any other exit fails the run as before. The seed then passed.
- **The same with a full disk:** In seed 111008, a coordinator started just as its disk was filled, and exited with ENOSPC. `full_disk` now has the same rule.
  SQLite words both errors in its own way, which counts too.
- **A wrong message in the product:** A CI run failed a validator's disk while it loaded the model, and it exited with "No such file or directory".
  safetensors words every failed `open` that way. After a failure, `load_base_model` now opens the files itself,
  and reports that error. The test's rule is unchanged; `tests/faults/test_read_errors.py` fails the disk at that call. A sweep over 81 points of the load gave EIO or success each time.
- **Rejected:** Delaying the fault until the node has started changes the schedule, and leaves this case untested. Retrying in
  the node duplicates its supervisor, and an aborted file system cannot be unmounted while it holds a file there.
- **Test:** `tests/faults/test_starting_nodes.py`, which fails the disks of all four roles in this way
