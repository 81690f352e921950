"""The language model: adapter, training, scoring and shard proofs. The only torch user."""
