# What a restore can know besides its source

## The problem

A rolled-back disk has the same bytes as one that was never written again. Release 0.5.0 therefore erred both ways. It refused a default pool's only storage
node after any stop, so that `--archive-is-current` became routine. And it trusted a whole quorum of rolled-back disks, even beside the files of settlements
that the archive lacked. A backup had the same gap: it could not tell an empty pool from one that had lost its log.

## Options

| Evidence | Detects | Result |
|---|---|---|
| A mark of a clean stop | Nothing: a snapshot of a stopped node has it too. | Not built. |
| A version that the coordinator writes into its pool directory | A rollback of the storage disk alone | Not built. It adds an fsync to each acknowledgement, and is usually lost with the coordinator. A copy of a whole one-machine pool would vouch for itself. |
| The boot time against the node's last write | A snapshot | Not built. A machine that was off for a night looks the same. |
| The inode and change time of the state's file | A copy of the files | Rejected on paper: `rsync --delete` can remove a later address object without touching the state. |
| The same of the archive's directory | Any copy of the files, but no snapshot of the device | Chosen. A node starts stamping once it has received a state, so a copy never stamps itself. |
| What the operator's commands have seen | Any rollback to before the last command | Chosen, but only to refute. |
| Headers that validators and workers hold | Any rollback past a round | Not built. A restore cannot reach them, and they have no addresses or stakes. |

[An earlier decision](bugs/rolled-back-storage-disk-vouches.md) rejected a file in the pool directory, because an outdated one looks current. That is true of a file
that vouches. `operator-record.json` has only lower bounds: a version that a write quorum held, a final round's digest, deposits, and ended stakes. An outdated copy
proves less, and nothing false.

## Rules

- The stamp counts only if every storage node has it, so a larger pool's rule is as strict as before.
- It counts only in the pool's own directory. A first design accepted it anywhere, but a node that was stopped during its removal has an original disk too.
- It does not count with `--last-opened-round`, or an operator who knows of a rollback would have no way to say so.
- During a write, the stamp allows a range of change times. With an exact one, a kill in the middle of a background upload needed the option again.
- The stamp has no fsync. After a power loss it may be outdated, and the restore then asks for the option as before.
- Only a version that a write quorum lists is recorded. One on a single node may never have been acknowledged.

## Cost

Each operator's command ends with a listing of the archive and about eight small requests: 100 ms with three storage nodes on a loaded machine (median of 9; worst 117), and
at most 15 s if nodes hang. A storage node writes 63 bytes before and after each object.
A snapshot of a one-node pool's device from after the last command was accepted without the option, [until coordinators recorded their heads too](bugs/restore-accepts-device-snapshot.md).
