# Anonymous reads of small items stalled all writes

- **Found by:** a tester who did not write the code.
- **How it showed:** Beside 17 reads a second of 4,096 one-byte items, the fastest commit took 9.3 s.
- **Cause:** Each request was one job of up to 4,096 system calls, in the queue of the fsync threads.
- **Fix:** Items have their own four threads, and a job reads at most 64, so a short request does not wait for
  whole long ones.
- **Cost:** One thread handover per 64 items; not measured.
- **Test:** `tests/storage/test_disk_faults.py::test_slow_reads_of_items_do_not_delay_an_fsync`
