# Overloaded storage refused reveals that began before send-by

- **Found by:** the [run with updates of 40 MB](../scale-runs.md), after which it was listed as a limit. A tester scaled it down.
- **How it showed:** 90 clients began 1-3 s before send-by, and needed 9 s of three links. About 70 were refused as late.
- **Cause:** An allowance needed lagging probes and under an eighth of the declared rate, so a link that was merely full earned none. Uploads shared it equally, and ended late together. Reveals that began after send-by were refused for the same reason.
- **Fix:** An [upload's clock](../upload-clocks.md) stops while it waits in the queue or keeps pace on a full link. None of the 90 is lost. A standard client that begins after send-by has the same rule, except in the last 0.5 s, or the last 2.5 s with an update of up to 128 KiB: it does not ask for a turn there.
- **Test:** `tests/storage/test_allowances.py`, `tests/storage/test_link_load.py` and `tests/storage/test_upload_queue.py`.
