# An early reveal was lost when congested links recover

- **Found by:** a repetition of the run with all three storage downlinks at 1.5 Mbit/s.
- **How it showed:** Six of the seven reveals that were sent by send-by counted. The seventh had advanced on one node for at least 34 s, and was refused about 3 s after the others' receipts.
- **Cause, not confirmed:** Its connection was probably in a retransmission backoff when the links recovered. An upload lost its [allowance](../upload-allowances.md) after
  `storage_timeout_ms` without a byte, once its node was no longer congested. That node was also marked slow by itself at about that time.
- **Second cause:** After the recovery, the node no longer reported `has_allowance`. A client whose request timed out then began again at offset 0, or on another node, and was late.
- **Fix:** The stall timeout grows by the time for which the link has delayed the upload, up to the node's own 10 s, after which the client resumes. Such an upload keeps `has_allowance`.
  With three real nodes and the real client, an upload whose connection stalled for good at the recovery, 2 s after the deadline, resumed at 12.1 s and counted.
- **Cost:** On congested links, a withheld byte holds the seal for up to 16 s instead of 6 s, and never for longer than the link delayed that upload.
- **Test:** `tests/storage/test_allowances.py`.
