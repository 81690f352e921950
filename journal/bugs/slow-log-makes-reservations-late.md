# A slow log made timely reservations late

- **Found by:** a large run.
- **How it showed:** With 100,000 keys and a cutoff of 13 s, 14,920 of 80,000 updates were paid but not merged.
- **Cause:** The cutoff and the draw followed the time at which a reservation was logged.
- **Fix:** Both [wait for the storage nodes](../cutoff-backlog.md) that still owe the log a timely reservation.
- **Tests:** `tests/protocol/test_admission.py` and `tests/storage/test_reservation_backlog.py`.
