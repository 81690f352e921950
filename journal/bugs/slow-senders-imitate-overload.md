# Slow senders that dominate a node pass for an overload

- **Found by:** the author of the [rule for an overload](../overload-detection.md), in simulation.
- **How it showed:** Eight senders that need 45 s of a 30 s window start together on an otherwise idle node. All count, and the seal waits for them.
- **Cause:** Their bytes arrive exactly as those of eight fast senders behind a slow link. The node then prefers a later seal to a timely worker's lost pay.
  It takes four keys, a third of the node's median rate, and a node that has a quarter of its share of the round's keys.
- **Status:** Open. A test in `tests/storage/test_overload.py` is expected to fail. Only an experiment on running uploads could tell the two apart.
