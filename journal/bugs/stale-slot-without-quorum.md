# A coordinator without a quorum returned a slot from before the draw

- **Found by:** two testers who did not write the code.
- **How it showed:** It answered 200 with a null `shard_seed` after another coordinator had returned the seed.
- **Cause:** Only refusals were checked again after a barrier, but a slot without a seed can change too.
- **Fix:** Such a slot needs a barrier.
- **Cost:** A repeated reservation before the draw waits for one shared barrier; not measured.
- **Test:** `tests/coordinator/test_availability.py::test_slot_without_a_seed_needs_a_quorum`
