# A flood reopens the reveal window (open)

- **Found by:** a repetition of the case in `late-reveal-gets-receipt.md`.
- **How it showed:** A reveal that was sent 500 ms late got a receipt in 11 of 17 runs with one storage node.
  Ten of them printed the status: each of their five receipts followed a `no_write_quorum` extension of
  10.5-11.8 s.
- **Cause:** In version 4 an outage moves an unconfirmed deadline, and a node that a flood stalls counts as
  interrupted.
- **Fix:** Not attempted yet. Undoing the confirmation would bring back empty rounds.
- **Test:** Expected to fail: `tests/protocol/test_flooded_deadline.py`, which delays heartbeats in place of a
  flood.
