# With a third of the validators cut off, backups came up to 15 s late

**Found by** a tester who did not write the code, in a round on 27 machines that lost a site. Nine of 428 leaves waited for a quorum until 8.5 s after the seal.
With five of 15 validators cut off, and the others reporting 4 s after the seal, a leaf got its first backup 7.8 s later.

**Cause.** Four things added up:

- A wave was late only after twice the majority's time, unless three quarters of its reports were in. Two sites of three cannot give those.
- The budget of backups was refilled once per that time.
- A third of the backups were cut off too, and each got that time again.
- Nothing recorded who was cut off, although the coordinators had known it for 10 s.

**Fix.** A wave is also late once its reports pause, and an idle wave refills its budget. A draw continues past the validators that are known to be silent.
The writer logs who has stopped reading its feed, so most backups are drawn before the deadline. No grace period is shorter. See [the design](../avoided-validators.md).

In the simulation, 16 seeds now need 0.05-1.8 s without that entry; eight of them had needed 4.3-15.1 s.

**Test.** `tests/protocol/test_avoided_validators.py`, and `test_connected_validator_that_stops_reading_its_feed_is_avoided`.
