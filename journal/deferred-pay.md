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

## Where the audits come from

A fixed share for claims lets free noise take that share, at nine replays per failure: an eighth would lengthen a newcomer's wait by 14% or more.
So claims stand in the one queue, by the same priority as awards, except for failed tests of keys that have never passed an audit. Those get
only audits that nothing else needs, and expire. An honest newcomer has other, pending updates, whose first audit promotes its claim.

## When the shard test cannot tell

With long shards in the first rounds, and in the round after `add-data`, copies pass every test. Version 4 paid them. Now the pay of every
unvetted key is deferred in such a round. These claims keep the place that the awards had in the queue, so the wait does not grow.

## What it does not do

A vetted key that skips its declarations loses no pay: its updates are deferred if they are screened, and pass their audits. Declarations
protect only the audit queue, and only from newcomers.
