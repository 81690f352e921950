# One storage node with a slow uplink stalled rounds

- **Found by:** a tester who did not write the code.
- **How it showed:** One of three nodes sent at 200 kbit/s, but its heartbeats passed. The round became overdue, and the alerts blamed all three validators.
- **Cause:** Every received byte counted as progress, and the node kept receiving sums, which have one copy.
- **Fix:** [Readers leave a transfer that lags, and peers log a slow link](../slow-transfers.md). The alerts name that node instead of the validators.
- **Failed attempt:** With only the readers' rule, one of four rounds still took 34.8 s.
- **Cost:** Probes use 0.2% of each link, and 2% from send-by until finality. With three hosts, updates have two copies while one is slow.
- **Tests:** `tests/storage/test_link_probes.py`, `tests/protocol/test_slow_links.py`, `tests/client/test_slow_transfers.py`
