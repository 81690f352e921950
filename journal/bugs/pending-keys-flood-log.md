# Heartbeats with pending keys kept a backlog of reveals from the log

- **Found by:** a rehearsal with 100,000 workers on too few cores.
- **How it showed:** The log was a few seconds behind at the deadline. The seal came after about 70 s, and finality after 114 s. Nothing was lost.
- **Cause:** Every heartbeat after the deadline listed up to 1,024 unlogged reveals. Together they exceeded the log's throughput.
- **Fix:** A long list is sent once per `storage_timeout_ms`. [The measurements](../log-under-load.md#a-collapse-at-100000-workers).
- **Test:** `tests/storage/test_closing.py::test_long_list_of_pending_keys_is_repeated_only_after_the_storage_timeout`.
