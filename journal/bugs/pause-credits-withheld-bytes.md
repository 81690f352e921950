# A sender that stops with its paused node gets the pause as credit (open)

- **Found by:** a tester who did not write the code.
- **How it shows:** One of three nodes was paused for 14 s over the deadline. Five of six keys that trickled until then, and then withheld their bodies, counted 10-14 s late.
- **Cause:** A node credits a cut to each upload that stopped within 1 s of it. It cannot tell a paused process, whose kernel still receives, from a paused machine or a cut link, which stop the sender.
- **Not fixed, and no fix was tried:** Requiring that the upload was on schedule would refuse this trickle, but not a key that sends all but its last bytes first. The key's commitment binds it, and nothing is disclosed before the seal.
- **Test:** `test_sender_that_stops_trickling_when_its_node_is_paused_is_late` in `tests/storage/test_allowances.py` is expected to fail.
