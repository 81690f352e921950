# `init` accepted RWKV, but no validator could start

- **Found by:** a tester who did not write the code.
- **How it showed:** With 7 or more layers, validators failed the known-answer run.
- **Cause:** RWKV divides some weights in place in its first pass. A validator's two networks share their weights,
  so these were divided twice.
- **Fix:** `init` refuses any model whose pass changes a parameter or buffer, and names `rescale_every`. A first
  pass before the copy was rejected: it would start the validators, but RWKV divides a merged adapter and not a
  separate one, so the merged export would be another model.
- **Cost:** The operator sets `rescale_every` to 0; it only guards float16 against overflow. `init` computes two
  CRCs of the weights.
- **Test:** `tests/model/test_network.py::test_model_that_modifies_its_weights_is_refused_until_that_is_disabled`
