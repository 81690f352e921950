# An upload without a byte earned an allowance when its node restarted

- **Found by:** a tester who did not write the code, before [upload clocks](../upload-clocks.md) were released.
- **How it showed:** A key opened an upload, took its proof of the start, and disconnected. After a restart of that node, it showed the proof to another, and its reveal counted 12 s late.
- **Cause:** A node gave a proof to every upload that was younger than 1 s, because it did not know its rate yet.
- **Fix:** Such an upload needs the bytes that a timely one has after 1 s, unless it is queued, delayed or moved.
  A key that was on schedule, and left up to 15 s before it shows its proof, still looks like a worker whose nodes went silent.
- **Test:** `test_new_upload_has_a_start_only_after_the_bytes_of_a_second_or_in_the_queue` in `tests/storage/test_allowances.py`.
