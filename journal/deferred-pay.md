# Deferring pay instead of taking it

## The problem

A statistical test has false positives. Up to version 4 they were zeros: 3 of 350 honest updates after 28% of the text changed its script, and
15 of 420 at 90%. Each rule that paid such updates also paid copies: 29% of them instead of 10% after `add-data`.

## The rule

An update that fails a test gets a *claim* instead of pending pay. An audit draws from a key's claims as it does from its awards, and a pass
releases them. So the limits can be strict again, and there is one set of them.

## Where the money comes from

| Option | Problem |
|---|---|
| Claims share the round's reward | Noise dilutes honest pay, and nothing refunds it if the claims expire unaudited. |
| A fixed 1-10% of the reward | After `add-data`, half of the honest updates can be deferred. They would get 2-20% of the rate. |
| Claims beside the budget | A key that gets itself flagged on purpose is paid on top of `round_reward`. |
| Released pay comes from unspent or later budgets (chosen) | A later round can pay as little as half. Only replayed work causes that. |

A claim has the rate that its round would have had with the plausible claims: those of vetted keys, and those that failed no test. We first gave
the other claims that rate too, which [paid a newcomer for failing a test](bugs/failed-test-avoids-dilution.md). Now they also dilute each other.

## Refunds for claims

False updates [diluted honest claims for good](bugs/untested-copies-dilute-claims.md): 60 copies cut the claims of 30 newcomers to a third. Only the last option was built; the others' faults are calculated.

| Option | Problem |
|---|---|
| Undiluted claims, released until the round's budget is gone | At a launch, every claim is untested, and the first keys audited would take everything. |
| Divide failed claims like [forfeits](refunds.md) | A claim's amount is not money. Beside pending work P, honest claims H and false ones F, H would get (H + F) / (P + H + F) of the budget instead of H / (P + H). A key could raise its rate with its own flood. |
| Refund as a further claim | Its sample can equal that of the key's pending half, and an audit result names only the update. |
| Raise each claim to the final rate | The sample is drawn before that rate is known. A key that trains in a quiet round and cheats in a flooded one would expect a gain. |
| **Price the period's totals again, and divide the difference by shortfall** | Chosen. It uses the periods, the samples, the pending refund and the restore rules of forfeits. |

A period keeps each key's undiluted amount by tier. A failure or an expiry removes the key's shares, except the part that has vested. Otherwise 1,000 trained keys
could take their pay, let half of them fail on purpose, double the others' rate, and repeat that. Pay that vests by an audit of an earlier round does not count, since a Sybil
would then buy a lasting share with one old shard. So a key whose one sample happens to precede the period frees shares for which it was half paid. It forfeits the other half and its standing.

A period waits for all of its claims, not for 98% as with forfeits: a refund is pending pay, which a waiver would vest without any replay.

`verify` could not have followed this, since the records omitted when a claim expired. They now name those keys. `verify` repeats the arithmetic to the unit, checks that each
expiry was allowed, and no longer assumes that any claim of an unproven key may be gone.

In the tests, claims end within 10 units of their amount without the false updates. 33 random histories with floods, budgets, waivers and restores passed `verify`.
For 20,000 keys in an oversubscribed pool with 5% deferred updates, the ledger takes about 0.19 s per round instead of 0.17 s, and its state is a tenth larger.

`scoring_study` with 28% and 90% Russian text, seeds 2301 and 2302: all 7,698 honest updates vested in each, of which 1,331 and 1,984 had been deferred. None of 540 false ones was pending.
That study issues no refunds, so it shows that every award vests, and not that the awards are undiluted.

The two kinds of refund stay separate. Both price a round without its false updates, but forfeits of pending pay are refunded from that same money, once 98% of it is audited.
Repricing draws on later budgets, and waits until every claim has ended. One mechanism would let Sybils' free claims delay the refunds of pending pay.

## Where the audits come from

A fixed share for claims lets free noise take that share, at nine replays per failure: an eighth would lengthen a newcomer's wait by 14% or more.
So claims stand in the one queue, by the same priority as awards. The exception is a *suspect* claim, for failed tests of a key that has never passed an audit.
At first those got only spare audits, and expired after 24 rounds. A large pool has no spare audits, so [honest ones expired without any flood](bugs/newcomer-claims-expire.md).

Now their share follows their results. They keep their rank while a credit lasts: a failed audit of one costs 64, and any other audit earns 1. Noise thus takes 1 audit in 65, and honest claims use no credit.

`benchmarks.vested_pay --workers 600 --validators 40 --newcomer-round 1 --rounds 40`, seeds 71-73, on which the rule was also chosen:

| Mean rounds to a first vested pay | 216 keys from round 1 | 10 later newcomers |
|---|---|---|
| Only spare audits | 13.0, 13.5, 12.3 | 17.6, 17.4, 17.3 |
| A full credit at the launch, for half of a round's audits (seed 71) | 14.1 | 18.4 |
| The same, but not for keys with pending pay, whose first audit promotes their claim | 14.0, 14.2, 14.0 | 18.5, 17.8, 18.6 |
| **The credit starts at one audit, and ends at a quarter of a round's** | 13.0, 13.7, 12.6 | 18.0, 17.7, 18.1 |
| The same, with a first-audit factor of 18 instead of 16 | 13.0, 13.7, 12.6 | 17.6, 17.6, 17.9 |

I had guessed that keys with pending pay caused the second row's delay. It was the initial credit, which cheaters spent at once. Some delay remains, since honest claims that used to expire now need audits.
The last row only moves that delay to established keys, so the factor stays. With `--noise 60` and seed 71, the two means went from 13.0 and 16.0 to 13.2 and 18.6.

Without any expiry, a flood would fill `total_budget` long before its end, and its audits would spend the rest on validators. So old suspect claims still expire when the budget lacks room,
but only once audits have shown a flood. That count follows from the transfers, so `verify` repeats it. With only the credit's audits, showing a flood took so long
that validators' pay during the pause cost honest keys 0.3%. Up to eight such audits therefore need no credit while room is short.

The price was that a period's [refunds](#refunds-for-claims) waited for all of its claims, so a flood [delayed them indefinitely](bugs/flood-delays-claim-refunds.md). Suspect claims now have periods of their own.

`python -m devtools.simulation.claim_attacks` runs random floods, part-time cheaters, absent validators and budgets against honest keys that fail tests and leave. It checks `verify`, conservation,
that nothing vests without training, and that an honest key loses pay only to a flood that fills `total_budget`. After the fix of [one loss](bugs/earlier-cheaters-expire-claims.md), which a directed test showed, 87 new seeds broke none of these.

## When the shard test cannot tell

With long shards in the first rounds, and in the round after `add-data`, copies pass every test. Version 4 paid them. Now the pay of every
unvetted key is deferred in such a round. These claims keep the place that the awards had in the queue, so the wait does not grow.

## What it does not do

A vetted key that skips its declarations loses no pay: its updates are deferred if they are screened, and pass their audits. Declarations
protect only the audit queue, and only from newcomers.

## Rules in version 5

A deferred reward is a *claim*, which is not spent and dilutes no pending pay; an unvetted key's claim also dilutes no vetted key's. A key's claims share an audit. A pass releases them: one
vests whole, and of several, half becomes pending. Released pay comes from what rounds have left unspent, or else from up to half of later rounds' budgets.

A claim is *suspect* if all its updates failed a test, and its key has passed no audit. If the key has pending pay, the claim waits for that audit.
Otherwise it is queued like pending pay, within a credit: each such audit that fails costs 64, and any other audit earns 1. The rest get spare audits.
While `total_budget` lacks room, up to eight are queued without credit.

The claim of a key without other pay or a passed audit expires in two cases:

- The ledger has over 50,000 claims. The oldest suspect ones go first.
- It is suspect and older than `slot_retention_rounds`, `total_budget` has no room for a `round_reward`, and audits show a flood: since that room ended,
  eight more keys without pending pay have failed one than new keys had a claim released.

`total_budget` keeps room for every claim: training pauses until audits or expiries free enough. If its rest does not cover a round's pending pay and claims, all of them fall by one factor.

Once a round's claims have all been audited or have expired, it is priced again without the failed and expired updates, if those exceed 2%.
Only the refunds of unvetted keys' failed tests wait for such claims, unless `total_budget` has lowered the round's rewards.
The difference is refunded as pending pay, from the same source as released pay. For example, a round pays for 30 keys, and 30 honest newcomers
and 60 copies have claims: each claim is a third of the full rate, and the honest keys are refunded the other two thirds.
