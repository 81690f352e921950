# A late reveal got a receipt

- **Found by:** a tester who did not write the code.
- **How it showed:** All but two bytes were sent 500 ms late. The final byte had waited in a pipelined request.
- **Cause:** The stamp was the arrival time of the request that completed the upload.
- **Fix:** It is also at least the time at which the node read the earlier requests' last bytes.
- **Found afterwards:** The same flood could then [move the deadline](flood-reopens-reveal-window.md).
- **Cost:** A paused node may refuse an upload that was both begun and resumed during the pause; not measured.
- **Test:** `tests/storage/test_outages.py::test_stamp_of_a_resumed_upload_covers_the_bytes_of_all_its_requests`
