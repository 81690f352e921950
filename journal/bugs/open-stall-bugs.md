# Open bugs that stall rounds or payouts

- **Found by:** testers who did not write the code, on running pools of release 0.5.0. The last five come from simulations and reading.
- **Tests:** Each is a strict expected failure in `tests/DIRECTORY/test_open_stall_bugs.py`, with the bug's name as its reason.
  Causes are relative to `src/hearthline/`.

| Name | Trigger and effect | Cause | Directory, and what the test shows |
|---|---|---|---|
| `outage-disables-garbage-collection` | The quorum is lost while a round ends. The remaining coordinator grows by 850 MB an hour. | `coordinator/critical_path.py` pauses the collector by the state machine's time, which then stands still. | `coordinator`: it is still off after 600 s of a mock clock. |
| `removed-coordinator-stays-voter` | Two of five coordinators are down, and one is replaced. One restart then halts the pool, which does not resume when that coordinator returns. | `remove_unlisted_members` in `coordinator/replication/membership.py` waits for every listed coordinator, so the quorum is four of six. | `replication`: with four serving, the member stays. |
| `leader-mtu-black-hole-stalls-log` | Large packets from and to the leader are dropped. Heartbeats pass, so it stays leader, and no coordinator answers. One run of three suggested a second cause. | A probe of `coordinator/replication/uplink.py` stalls in its TLS handshake, without unacknowledged data, which counts as no lag. | `replication`: probes without a handshake answer do not lag. |
| `site-behind-its-coordinator-hangs-round` | A site with workers loses all links except those between coordinators. The round stays in `score` until the cut ends. | Its reveals have all copies in that site, and `coordinator/relay_api.py` relays over one hop only. | `storage`: a coordinator cannot relay to a node that its peer reaches. |
| `site-mtu-black-hole-hangs-round` | The link of a site with workers drops large packets. The round stays in `score`. | `storage/replication.py` accepts three copies in that site. The small probes of `client/routes.py` see no cut. | `storage`: such a reveal is acknowledged. Proxies drop the large chunks. |
| `descriptor-limit-counts-as-disk-fault` | 600 uploads reach a storage node with a hard limit of 1,024 descriptors. It reports a disk fault and corrupt files, and the deadline moves by 34-71 s. | Connections may take 90% of the limit, and each upload opens a file. `storage/disk.py` and `storage/blob_files.py` take `EMFILE` for damage. | `storage`: both, with an injected `EMFILE`. |
| `one-key-sustains-fallback` | An attacker gives up one vetted key every 20 rounds. 88-90% of simulated rounds fall back, and merge about 80 updates. | One false sample starts `fallback_rounds` (`protocol/rounds/fallback.py`), and a new key is vetted by one audit. See [certification](../certification.md). | `protocol`: ten rounds in a row fall back. |
| `flood-expires-newcomer-claims` | A flood of free keys fills the ledger or `total_budget`. An honest newcomer whose updates all fail a test loses its deferred pay. | [Before an audit, its claim looks like the flood's](newcomer-claims-expire.md), and those share 1 audit in 65. | `protocol`: all five honest claims expire. |
| `audit-backlog-refuses-newcomers` | Keys leave faster than they are audited. Their pay waits ever longer, and at 50,000 accounts the pool refuses newcomers. | [Each key needs an audit](k31-departed-keys-close-slots.md), and `protocol/ledger/backlog.py` bounds the state. | `protocol`: 19 of 90 newcomers get a slot. |
| `screening-skips-small-segments` | Poison affects only a segment with under a third of the sequences. Screening misses it. | `sort_round_batches` in `protocol/batch_usage.py` [takes the slice from a large segment](small-segments-zero-honest-updates.md). | `protocol`: a segment with a fifth supplies none of 30 slices. |
| `small-pool-keeps-low-quorum` | A pool begins with under six validators. Further ones are refused until the operator raises `quorum_size`. | `operations/init.py` stores a majority of the first validators, and `protocol/committees/sizes.py` raises a quorum only with its committee. | `protocol`: a pool that grows from two to seven keeps a quorum of two. |


## Why four of the rules stay

- `one-key-sustains-fallback`: The share of false weight is [bounded by the fallback's length](../certification.md), so a shorter one admits more poison. Only a price for vetted keys would help.
- `screening-skips-small-segments`: On slices of a small segment, [9 of 204 honest updates failed, and 16 of 24 buried poisons passed instead of 2](small-segments-zero-honest-updates.md). Under replayed training, certification and audits do not depend on the slice.
- `flood-expires-newcomer-claims`: [Lowering the claims](../flood-limit.md) instead would keep their audits, but free the same money. Keeping that money stops training until a free flood is audited.
- `small-pool-keeps-low-quorum`: A quorum that rises when stake is drawn stalls a pool whose newcomers do not run yet, and would override a quorum that the operator has lowered for absent validators.
