# 512 unread responses kept every worker from fetching its rows

**Found by** a tester who did not write the code.

**Symptom.** After 520 unread requests for rows per node, all others got `overloaded` for 60 s, and rounds had no commitment.

**Cause.** A request kept its slot until its response was written, to bound memory.

**Fix.** It keeps the slot only while the node fetches the rows. [The limit on unread responses](k14-unread-responses.md) bounds the memory.

**The same kind.** Established keys send no solved ticket, so they shared one queue with anonymous keys. A key that committed through
the node in the latest round now bypasses that queue, and no key has more than 16 reservations in progress.

**Cost.** Not measured; none expected.

**Tests.** `tests/storage/test_hostile_requests.py`.
