# Invalid HTTP filled a coordinator's memory

- **Found by:** a tester who tried to break the fixes.
- **How it showed:** One connection at a time took it from 86 to over 1,000 MiB in 15 s.
- **Cause:** The parser's exception kept the received bytes in a reference cycle, and a coordinator collects
  cycles rarely.
- **Fix:** Its traceback is dropped.
- **Cost:** None.
- **Test:** `tests/service/test_http_protocol.py::test_invalid_request_is_freed_without_the_cycle_collector`
