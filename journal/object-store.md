# An object store: archive, not primary store

Replication, repair, scrubbing and relaying are about 700 lines that an S3-compatible store could
replace, if it holds the burst of reveals. `benchmarks/object_store_burst.py` (commit 3d9f6d0) sent
the share of three storage nodes to SeaweedFS 4.18: 840 objects of 2.2 MB in 30 s at a rising rate,
each read seven times, with three copies and fsync configured, on four volume servers. That is its
best case: plain HTTP on loopback, reused connections, and no gateway in front.

One run each, on 32 cores at a load average of 30 to 50. The fault came 5 s before the end.

| One volume server | PUT p50 | p99 | Not stored within 30 s | CPU s per replaced node |
|---|---|---|---|---|
| healthy | 0.39 s | 1.50 s | 0 | 32 |
| killed | 0.13 s | 0.51 s | 0 | 35 |
| paused | 0.17 s | over 30 s | 154 | 31 |

The first two rows differ by the machine's load, not by the fault. I expected throughput to be the
problem, and it is not. The paused server is: with default settings, every write to a volume that has
a copy there hangs. A gateway could hedge its PUTs, but cannot choose their servers; I did not try that.

A gateway would also remain, because someone must stamp, hash, sketch and log each reveal, and build
the model. Every byte would cross one more link, and a small pool would need a master, a filer and
volume servers. So storage nodes keep the open round, and the bucket takes what is final: 44 GB per
round at 20,000 workers, which is what fills disks.

| Layout | Problem |
|---|---|
| `updates/<round>/<digest>` | Readers know only the digest. |
| `blobs/<digest>`, deleted by age | A copier's equal update in a later round races with the deletion. |
| **`blobs/<digest>/<round>`**, and an empty `rounds/<round>/<digest>` | A read costs one listing. |

The client is `obstore`: asynchronous, 16 MB, and imported in 35 ms. Without credentials it would
ask for the machine's cloud role and time out slowly, so that needs `use_instance_role`.

## Rules in version 5

- During commit windows, nodes upload the updates of final rounds, old ones included. Each holder
  downloads and hashes the object before it deletes its copy, so expect `replica_count` downloads per
  update. Until then, copies are repaired as usual.
  **The bucket's copy is then the only one**, so it must be replicated and fsynced.
- Models, velocities, public files and the log archive are uploaded too, but stay on the nodes.
- Nodes serve what the bucket holds, so `verify` works unchanged and clients need no credentials.
- `retention_rounds` applies to the bucket too. With versioning, it deletes every version, so the key also needs
  `s3:ListBucketVersions` and `s3:DeleteObjectVersion`.
- While the bucket fails, rounds continue, nodes keep and repair their own copies, and
  `hearthline_storage_archive_failures` is above 0. `hearthline_storage_unreadable_updates` counts the updates that stay on a node because the bucket
  lists them, but fails to serve them. Neither holds back retention.
