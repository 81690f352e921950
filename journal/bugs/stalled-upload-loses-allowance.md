# An early reveal can be lost when congested links recover

- **Found by:** a repetition of the run with all three storage downlinks at 1.5 Mbit/s.
- **How it showed:** Six of the seven reveals that were sent by send-by counted. The seventh had advanced on one node for at least 34 s, and was refused about 3 s after the others' receipts.
- **Cause, not confirmed:** Its connection was probably in a retransmission backoff when the links recovered. An upload loses its [allowance](../upload-allowances.md) after
  `storage_timeout_ms` without a byte, once its node is no longer congested. That node was also marked slow by itself at about that time.
- **Open:** Not tried: a stall limit above the node's own 10 s for an upload that has earned an allowance, after which its client resumes. A withheld byte would then hold the seal as long.
- **Test:** the expected failure in `tests/storage/test_allowances.py`.
