# A malformed proxy URL gave a traceback

- **Found by:** a tester who did not write the code.
- **How it showed:** A non-numeric port in `https_proxy` ended in a `ValueError`.
- **Cause:** The error of the URL parser was not handled. A port above 65535, an unclosed bracket and a missing host did the same.
- **Fix:** The error names the variable and the expected form, but not the value, which can contain a password.
- **Cost:** None.
- **Test:** `tests/client/test_coordinator_transport.py::test_malformed_proxy_url_is_refused`
