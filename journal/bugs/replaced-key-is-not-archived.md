# The archive kept only the first key of a node directory

- **Found by:** a tester who did not write the code.
- **How it showed:** The operator retired a validator, staked a new key in its directory and ran `pool apply`. The restore brought back the retired
  key.
- **Cause:** An object was named by its path, so the old one counted as a copy of the new file.
- **Fix:** A key's object is named by its content, and its version gives the order. The restore installs the latest, and puts each other one beside it
  as `key-PREFIX`, since it can have a balance.
- **Rejected:** Replacing the object when the digest differs. A command in an outdated directory would then destroy the only copy of the new key.
- **Test:** `tests/operations/test_restored_directory.py::test_replacement_key_is_restored_beside_its_predecessor`
