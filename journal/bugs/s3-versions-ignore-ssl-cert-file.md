# Nothing is deleted from a versioned bucket with a private certificate authority

- **Found by:** a tester who did not write the code, from another project's bug report.
- **How it showed:** Uploads worked, and every deletion failed.
- **Cause:** Versions are deleted with botocore, which ignores `SSL_CERT_FILE` and fails for an `AWS_PROFILE` that does not exist. obstore, which does the rest, does the opposite.
- **Fix:** The botocore client gets the same authority, and no profile.
- **Test:** `tests/storage/test_bucket_versions.py::test_client_trusts_ssl_cert_file_and_ignores_aws_profile`.
