# A coordinator that could not write reported that it was healthy

- **Found by:** a tester who did not write the code.
- **How it showed:** `/healthz` was 200, `/v1/alerts` was empty, and `/v1/status` did not answer in 40 s.
- **Cause:** Only barriers set the availability, and a barrier of the SQLite log only reads. etcd's barrier likewise succeeds when its quota is exhausted.
- **Fix:** A failed append makes the coordinator unavailable, and ends its long polls, until the log advances; the writer keeps trying. `/healthz`, `hearthline_available` and `/v1/alerts` report that, and also a database that cannot be written.
- **Cost:** After any failed append, that coordinator refuses writes until the next record.
- **Test:** `tests/coordinator/test_availability.py::test_coordinator_that_cannot_append_is_unavailable_until_it_can`
