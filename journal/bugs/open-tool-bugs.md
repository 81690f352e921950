# Open bugs of the tools

Testers who did not write the code found these bugs on running pools. Each is open, and has a
test that asserts the right behavior and is expected to fail, in `test_open_tool_bugs.py` of the
given directory under `tests/`.

| Name | Trigger and effect | Cause | Test |
|---|---|---|---|
| `former-coordinator-address-stops-nodes` | Another pool uses a removed coordinator's address. Storage nodes and workers exit with "the URLs belong to different pools". | `CoordinatorTransport` only adds URLs, and no retry catches the error of `_check_headers`. | `client/`: `test_url_that_now_serves_another_pool_is_skipped` |
| `apply-lists-invited-storage-node` | `pool apply` lists a storage node that has only been invited. A pool with one node then lacks its write quorum. | `invite_node` writes the table to `pool.toml`, and `apply_config` logs every table. | `coordinator/`: `test_apply_does_not_list_a_storage_node_before_it_joins` |
| `cache-lock-blocks-other-pools` | Two pools share a base model and a cache. One pool's storage outage hangs the other's clients. | `AssetCache._download_file` holds the file's lock through unlimited retries, and `lock_file` has no timeout. | `client/`: `test_stalled_download_does_not_block_another_pool_that_shares_the_cache` |
| `sigint-waits-for-update-file` | After SIGINT, a worker computes its update file for up to half a commit window, and then discards it. | Nothing cancels the thread of `build_file`, which `asyncio.Runner.close` joins. | `worker/`: `test_cancelled_submission_starts_no_further_pass` |
| `restore-lists-bucket-root` | The S3 key has access only under the pool ID. A restore from `s3://BUCKET` fails with a retryable `GenericError`; `s3://BUCKET/POOL_ID` works. | `add_bucket` lists the bucket's root, and `convert_errors` omits the server's 403. | `operations/`: `test_denied_listing_of_the_bucket_asks_for_the_pool_id` |
| `join-token-uses-operator-clock` | The operator's clock is wrong. A join token has already expired, or outlasts its lifetime. | `create_join_token` computes the expiry with the operator's clock, and `_find_grant` compares it with the coordinator's. | `coordinator/`: `test_join_token_works_if_the_operators_clock_is_behind` |
| `stop-after-pause-blocks-upgrade` | The pool stops within about a second of `pool pause --wait`. The next release refuses to start, as if a round were open. | `confirm_round` defers the checkpoint to the next log record, and a shutdown writes none. | `coordinator/`: `test_database_that_closes_after_a_final_round_has_its_checkpoint` |
| `full-disk-keeps-stale-coordinator-urls` | All coordinators move while a storage node's disk is full. After a later restart, it knows only their former addresses. | `save_coordinator_urls` sets `saved_urls` before the write. `follow_coordinator_list` has the same order. | `storage/`: `test_failed_save_of_the_coordinator_urls_is_repeated` |
| `refused-removal-revokes-join-token` | A refused `pool remove-storage` still revokes the node's join token. | `unregister_node` revokes before it checks. `_change_coordinator` has the same order. | `coordinator/`: `test_refused_removal_keeps_the_join_token` |
| `slow-rejoin-hides-member-removal` | A removed coordinator stalls as a learner while another rejoins. No coordinator logs `removed etcd member`, for which the operator waits. | `register_learner` removes an unlisted learner without that line. | `replication/`: `test_removal_of_an_unlisted_learner_is_logged` |
| `nested-stream-frame-fills-log` | Each deeply nested frame on `/v1/stream` logs a traceback, without a rate limit. | `serve_stream` does not catch `RecursionError`. | `coordinator/`: `test_deeply_nested_frame_logs_no_traceback` |
| `oversized-reveal-reports-full-disk` | A reveal that claims more than the free space gets the retryable `storage_full` from a healthy node. | `find_update_layout` accepts any row count, and `_resolve_precheck` does not wait for the coordinator's refusal. | `storage/`: `test_reveal_that_exceeds_every_shard_gets_a_final_refusal` |
| `storage-ignores-protocol-header` | A storage node does not answer `upgrade_required` to another `Hearthline-Protocol`. | Only the coordinator's `Endpoint` checks the header. | `storage/`: `test_request_of_another_protocol_version_is_refused` |

## What the tests leave out

- `stop-after-pause-blocks-upgrade`: the test closes a replica's database, because a real shutdown
  races with the next log record. It runs no earlier release. A fix in the node's shutdown or in
  `pause --wait` must add its step to the test.
- `sigint-waits-for-update-file`: the test cancels the submission, as SIGINT does, and counts the
  model passes. A fix that exits without joining the thread needs another test.
- `join-token-uses-operator-clock`: only a clock that is behind is tested.
- `oversized-reveal-reports-full-disk`: the test pauses the coordinator, whose refusal would race
  with the node's. A fixed node may wait for that refusal, so the fix should remove the pause.
