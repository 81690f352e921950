# Two silent nodes in a row delayed a reveal's start by 6.6 s

- **Found by:** a tester who did not write the code.
- **How it showed:** Two of five nodes paused at the commit deadline, and 7 of 20 uploads that needed 24 of their 25 s were refused.
- **Cause:** The poll for the commit close ended 2 s after the deadline, and the timeouts of 1.5 s and 3 s followed. The margin after send-by is 5 s.
- **Fix:** That poll ends 0.5 s after the deadline, and later ones last 1 s. A request's second attempt never has a doubled timeout. A round that does not close early costs each worker about one more poll.
  Three silent nodes in a row, in one site, still took 10 s, because the third timeout was doubled twice. That poll's first three attempts now get 1.2 s each, which makes 4.6 s.
  Four in a row still exceed the margin. That needs nine nodes, of which four fail within seconds, and then affects 1 worker in 126.
- **Test:** `tests/client/test_home_timeouts.py`.
