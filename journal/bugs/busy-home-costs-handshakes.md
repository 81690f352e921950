# Workers that left a busy home added TLS handshakes to an overload

- **Found by:** a large run.
- **How it showed:** An overload cost 30-50% more CPU per receipt.
- **Cause:** A late poll was repeated at another node, and the losing connection or handshake was closed. So each late poll cost a new handshake.
- **Fix:** The losing poll keeps its handshake, and its connection if the response is at most 256 KiB. A worker's second node is fixed, so later overloads reuse it. The first still costs one handshake per site: a worker cannot tell a busy home from a paused one without asking.
- **Tests:** `tests/client/test_home_timeouts.py`. The CPU saving was not measured.
