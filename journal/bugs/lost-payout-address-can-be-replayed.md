# After a backup's restore, a replayed message could bring back a lost payout address

- **Found by:** a tester who did not write the code, by reading it.
- **How it showed:** A key changed its address twice after the backup. A copy of the second signed message overrode the restore's revocation. For a key that the backup lacked, it overrode the owner's new address.
- **Cause:** The restore and the client continued from the backup's `sequence_number`, below those of lost messages.
- **Fix:** Both use the time in milliseconds, if that is higher. A wrong clock only loses this protection.
- **Cost:** An own client must take the next number from the account's `address_sequence_number`, instead of counting.
- **Test:** `tests/operations/test_restore_sources.py::test_lost_payout_address_cannot_be_replayed`
- **Left:** A key that the backup lacks has no revocation, so a message that it signed earlier applies until it sets an address.
