# One state machine for versions 2 and 3

Version 1 got its own frozen package of 1,084 lines. Repeating that for every release would double the
rules that must be read, so version 3 keeps one state machine and one verifier, with a flag in
`ProtocolRules` for each changed rule.

## A log that notices rule changes

The three version 2 logs had at most 20 validators. Changing the quorum growth, `MAX_STEP_PART_COUNT` or
`MAX_PART_COUNT` changed none of their digests. Before any rule changed, I recorded `large`: 400 slow
validators, 506 backups in 300 leaves, 12 step votes a round, previews, and audits that span rounds.

My first recording used the default 2^20 values, and still did not notice `MAX_PART_COUNT`, because the
least range length decided instead. With 2^23 values, halving either constant changes the digests.

## Who may open a round

A 0.3.0 coordinator must replay version 2 rounds, for a lagging replica and for a backup taken in mid-round.
It must never open or continue one, since no 0.3.0 worker or validator could take part.

| Option | Result |
|---|---|
| Every role serves both versions | Rejected: it keeps the old scoring and merge in validators and storage nodes. |
| `pool upgrade` abandons an open round | Rejected: its workers would lose their pay. |
| Each batch names its writer's version, and opens only rounds of that version | Kept. Log records already had the field. |

A coordinator whose log ends in an open version 2 round appends nothing and names the remedy, so 0.2.0
can still finish that round.

## The upgrade entry

`UpgradeProtocol` overwrites the parameters, the reference and the spent amount, which a version 1 pool
lacks. `SetProtocolVersion` sets only the version. I first logged `--set` before it, so that the upgrade
would be the last step. That was wrong: under version 2, a lower `audit_tolerance` applies to pending pay.
Repeating the command now applies the assignments instead.
