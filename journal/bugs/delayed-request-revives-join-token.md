# A delayed request revived a revoked join token

**Found by** a tester who did not write the code. A proxy held the first attempt of `pool add-coordinator --join-token` until the token had been revoked. The token then yielded the pool's secret.

**Cause.** Only operator entries had an idempotency key. Join grants and changes of the coordinators had none. A key also left three cases open: a request that its client had given up before it arrived,
one whose key was no longer among the last 4,096, and one from before a restore.

**Fix.** One rule covers every request with which the operator changes the pool. It carries a key, the log's ID and the log's index at its issue. A repeated key returns the first outcomes.
A request is refused if one with a later index has been applied, or if the log is another. A client that still waits then takes a new stamp, so concurrent commands succeed.

The other requests that change state were checked:

| Request | Why a late copy changes nothing |
|---|---|
| Reservations, commits, reveals, reports, sums, means and models | Each names its round, and the first one counts. |
| Payout addresses | They have a sequence number. |
| Leave requests | A retirement is permanent, and the key takes no new deposit. |
| Joins | The grant is bound to its first recipient. |
| Held-out files and blobs | They are named by their digest. |
| Objects of the archive | A store keeps the highest version, and a signature is [valid at one process](archive-signatures-never-expire.md). |

A late heartbeat of a storage node still counts as a sign of life, for at most `storage_timeout_ms`.

**Cost.** One read barrier per operator request.

**Tests.** `tests/coordinator/test_delayed_requests.py`.
