# The random fault test exempted rounds, and ignored commits

- **Found by:** a review of the test.
- **How it showed:** With the further kinds of fault, 22% more rounds were exempt from the check of early reveals, whether or
  not their faults overlapped. Refused commits were only counted.
- **Cause:** The exemption dated from version 3, in which a fault of a majority could lose an early reveal.
- **Fix:** No round is exempt, since version 4 promises an extension then. Commits that were sent by send-by are checked too.
- **Other option:** Record when each fault ends, and exempt only real overlaps. That is more code and less strict.
- **Cost:** A random cut that separates the clients from every storage node, and nothing else, would fail a run although the
  protocol allows that loss.
- **Test:** `tests/faults/test_random_schedules.py::test_refusal_by_send_by_is_a_violation_even_after_an_outage`
