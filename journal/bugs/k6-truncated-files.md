# Truncated files were served and counted as copies

- **Found by:** a review of the code.
- **How it showed:** After a restart, a truncated file was served completely with its shorter length.
- **Cause:** The index trusted the size that it found at start.
- **Fix:** A file found at start is hashed before its first download, and otherwise at 200 MB/s while the pool
  is idle. Until all are hashed, the node's `pending_repair_count` is above 0. Inventories still list such a
  file: reporting it as missing would make the peers force a read of the whole store at full speed, also
  during reveals. No deletion relies on an inventory.
- **Cost:** One more read of each file per start. At that rate, `pending_repair_count` stays above 0 for at
  least 83 idle minutes per terabyte (calculated, not measured).
- **Test:** `tests/storage/test_disk_faults.py::test_truncated_or_corrupt_file_is_never_served_completely`
