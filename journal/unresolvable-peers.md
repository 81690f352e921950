# Joining etcd when a member's name does not resolve

After a dead coordinator's DNS record was deleted, its documented replacement had no quorum for 200 s with
etcd 3.4.16. An empty member resolves every peer URL to match `--initial-cluster` with the cluster's list.
Every restart here starts an empty member, so the same blocks learners beside a running quorum.

| Option | Why not |
|---|---|
| `--force-new-cluster` on the source | It discards entries past the stored commit index, which may be acknowledged. |
| Remove the dead member first | That needs the quorum that is missing, and shrinks the majority. |
| IP addresses as peer URLs | Existing clusters have names, and a changed address would become a new member. |
| Placeholder URLs (chosen, the only one built) | It depends on etcd asking its peers in sorted order. |

The joining supervisor gives the dead member a loopback URL, and serves at that URL the cluster's own list
with the same substitution. IDs and the replicated list are unchanged. The replacement now takes 3 s, as it
does with the DNS record (3 to 6 s). While all names resolve, nothing is substituted.
With etcd 3.5.16 the replacement takes 9 s. Each time is from one run.
