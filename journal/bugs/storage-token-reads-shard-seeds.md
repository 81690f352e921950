# A storage token read any worker's shard seed

**Found by** a tester who did not write the code.

**Symptom.** A reservation with a storage token and a signature of zeros returned the key's `shard_seed`. A commit needed no
valid signature either.

**Cause.** Coordinators skipped the signature of a message that a storage node forwarded.

**Fix.** They check every reservation and commit, after the queue that admits 64 per iteration of the event loop.

**Cost.** Not measured: two Ed25519 verifications per worker and round, spread over the coordinators.

**Test.** `test_storage_token_does_not_replace_the_signature_of_a_worker` in `tests/coordinator/test_storage_tokens.py`.
