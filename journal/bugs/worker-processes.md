# `worker --processes` ran local files, ignored a dead child, and passed any `--check`

- **Found by:** a tester who did not write the code.
- **How it showed:** A `tokenize.py` in the working directory ran in each child. After a SIGKILL, one key stopped earning, and nothing was logged. `--check --processes 1024` qualified a machine with a sixth of the memory.
- **Cause:** The children ran `python -m` without `-P`. The parent waited for them in order. `assess_machine` did not get the count.
- **Fix:** The children get `-P`. The parent logs a failure, sends SIGTERM to the others and exits with its code; a restart in place would loop on a machine that lacks memory. The check counts the other processes' private memory, and their share of the cores.
- **Test:** `tests/worker/test_processes.py`, `tests/operations/test_worker_files.py::test_worker_check_counts_the_memory_of_all_processes`
