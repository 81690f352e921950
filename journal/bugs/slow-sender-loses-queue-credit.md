# A slow sender lost the credit for its wait in the queue

- **Found by:** a tester who did not write the code, in version 6's [upload clocks](../upload-clocks.md).
- **How it showed:** Without a fault, three keys that needed 93 s of a 100 s window waited 14 s for their turn on a full link. All were late.
- **Cause:** An upload that does not keep pace with a full link loses its credit. That rule also voided the wait, in which it was not allowed to send.
- **Fix:** A clock records which part of its delay is from a full link, and only that part is voided.
- **Test:** `test_slow_sender_keeps_its_wait_in_the_queue_while_others_fill_the_link` in `tests/storage/test_allowances.py`.
