# Loaded base weights changed with their cached file

- **Found by:** a review of the code, and then a tester who did not write it.
- **How it showed:** After a float32 model was loaded, zeroing its file changed all 21 tensors.
  On a pool, one zeroed block made three honest keys fail their audits.
- **Cause:** transformers keeps weights that need no conversion mapped from their file. A replaced scoring process
  also loaded the files without a new hash.
- **Fix:** The weights are copied after loading, and the files are hashed before each replacement. Logits and input
  gradients of both presets, saved as float32, are bit-identical to those before.
- **Cost:** Processes no longer share a float32 model's pages, as was already so for 16-bit files; not measured. A
  change in the seconds between the hash and the load is still not noticed by the hash.
- **Test:** `tests/model/test_base_files.py::test_loaded_weights_do_not_change_with_their_file`,
  `tests/client/test_rows.py::test_base_files_are_verified_before_each_load`
