# A former validator used up the long polls of all nodes

**Found by** a tester who did not write the code.

**Symptom.** A key whose stake was free sent 256 polls on each of 170 streams, and closed them. Feeds and storage nodes then got
`overloaded` for 30 s.

**Cause.** Calls outlived their stream, any key that ever had stake got streams, and all streams shared one limit of 40,000 polls.
The last alone let 40 staked keys do the same with open streams.

**Fix.** Reads end with their stream, and a key whose stake is free gets none. The shared limit applies only to anonymous polls; a
staked key is bounded by its four streams and eight polls of its feed. A call's `signature` has at most 128 characters.

**Cost.** Not measured. A coordinator can hold 1,032 polls per staked key.

**Tests.** `test_long_polls_end_with_their_stream`, `test_key_whose_stake_is_free_gets_no_stream` and
`test_validators_cannot_use_up_the_long_polls_of_others` in `tests/coordinator/test_streams.py`.
