# Joining with a token

**Problem.** A new storage machine needed a directory that the operator wrote and copied. A new coordinator needed the secret and the held-out data, and then a new `pool.toml`
and a restart on every other coordinator, because each supervisor read the list once.

**The token** is the pool ID and an Ed25519 seed. The log holds only its public key, an expiry and the operator's configuration. The machine signs its request with the seed, and names a key of its own directory.
The response is sealed for that key and signed with the pool key, which follows from the ID. So neither side relies on TLS, and a proxy that ends TLS sees no credential in a join.

| Question | Rejected | Chosen |
|---|---|---|
| Single use | A stateless MAC with an expiry: anyone who later reads a shell history or `ps` within the hour gets the secret. Deleting the grant at its use: a lost response strands the machine. | The grant is bound to the first directory's key, which may repeat the request. |
| Whose configuration | The coordinator's: it lacks the new node's `listen` and `process_count`, and usually `[object_store]`. | The operator's, compressed in the grant. Each new grant drops the expired ones. |
| When a node is listed | At the token's creation. A pool with one storage node then needs the second for its write quorum, and stops. A recovery of the log waits for every listed coordinator, whose join waits for the log. | In the entry that redeems the token. A dry run comes first, so the TLS files and etcd are checked and the base model is downloaded before. |
| Expiry | Pool time, which stands still while a pool is down. | The coordinator's wall clock, outside the state machine. A restore drops all grants. |
| A new list of coordinators | Automatic rolling restarts, which need their own lock and cost an election each. | The supervisor takes it at run time. It already tolerated unequal lists, from rolling restarts. |

**The log alone is not enough.** A coordinator that is down during a change, followed by a restart of all, leaves unequal lists. The recovery refuses those, and the log is unreadable until it has run.
Supervisors therefore pass the versioned list on over their mutual TLS. An edit of `pool.toml` keeps the version, so it stays in force until the next logged change; that remains the way out without a quorum.

**A wrong guess.** We assumed that running nodes learn new addresses. They did so only after a lost connection, or a change of the storage nodes. When a live pool moved from three coordinators to two others, a storage node
was left with none, and the round stalled. The status now has the list's version, and storage nodes save the URLs.

**Restores.** The operator's file can be older than a join, or edited for new machines, and nothing records which. A file whose coordinators are all in the later logged list is taken as outdated, and any other as edited.

**`pool set` before the first start.** An absent data directory does not prove that a pool never ran: `--data-directory` moves it, and an operator's machine never has one. A write to the file alone would then be lost silently.
So `init` leaves a marker, which the first coordinator deletes before it reads the file, and which the command checks again after its write. Taking the configuration's lock instead delayed a start by the 30 s of a command that waited for it. The marker counts only for a pool on loopback.

**Not done.** The first coordinators still get copies, since no log exists before all of them run. A pool with one coordinator keeps SQLite, so growing it still takes a restore.
Joining the first servers would need a second mechanism: grants live in the log, and the first storage node has no peer that serves the base model. The operator's machine would have to run
a temporary server, with its own port, certificate and single-use state, for the secret, the held-out data and the model. TLS keys would still be copied, and a restore still needs the copy path.
