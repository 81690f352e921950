# An audit vetted a key by the current shard length, not by that of the audited round

- **Found by:** the [independent check of certification](../certification-check.md), before the release.
- **How it showed:** After `pool start-job` with longer shards, passed audits of the earlier job's full shards vetted nobody. In a random history, an honest key that had left passed four
  such audits, and its deferred pay still expired as an unproven key's. With shorter shards, the audit of an earlier partial shard vetted its key.
- **Fix:** The standings remember from which round each shard length applied.
- **Test:** `test_audit_vets_a_key_by_the_shard_length_of_the_audited_round` in `tests/protocol/test_jobs.py`.
