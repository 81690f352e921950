# A line ending in the S3 key crashed the node

- **Found by:** a tester who did not write the code.
- **How it showed:** The node exited at its first archive pass, with a Rust panic that named no variable.
- **Cause:** obstore panics on an invalid header or URI, with an exception type that was not caught.
- **Fix:** The node refuses a control character in a credential at start and names the variable. `endpoint`
  and `region` may have no whitespace. Any other exception of obstore is a failure of the bucket.
- **Cost:** None.
- **Test:** `tests/storage/test_archive_faults.py::test_line_ending_in_a_credential_is_named`,
  `tests/storage/test_archive_faults.py::test_panic_of_the_s3_library_is_a_refusal`
