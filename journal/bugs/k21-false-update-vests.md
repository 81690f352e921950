# K21: a false update vests unsampled (a limit beyond the audit budget)

- **Found by:** a review of the code and the journal.
- **How it showed:** Of 60 simulated keys that cheated in one round of eight, 42 vested more than their honest
  updates earned. That pool had 20 updates for each audit.
- **Cause:** One sampled replay releases the pay of several updates. A key's awards shared an audit as soon as
  two were pending, even if the next rounds left most of the budget unused.
- **Fix:** While all pending audits fit into ten rounds of the budget, each award has a separate account and vests only
  by its own replay. `verify` repeats that rule.
- **Test:** `tests/protocol/test_separate_audits.py`. Beyond the budget, `test_no_key_vests_more_than_its_honest_updates_earned` in
  `tests/protocol/test_sampled_vesting.py` is expected to fail: two designs below would pass it, each at a high price.

## Measured

The real state machine with scripted validators, one seed. Cells give the share of honest keys' pay that vested without its own
replay, and its mean wait in rounds. 20 validators have 26 first audits per round, and three have 16.

| Validators, workers, rounds | Before | First attempt | Now |
|---|---|---|---|
| 20, 24, 20 | 0, 1.0 | 0, 1.0 | 0, 1.0 |
| 20, 32, 20 | 7%, 1.2 | 0, 2.6 | 0, 2.6 |
| 20, 60 for three rounds and then 16, 15 | 14%, 1.7 | 0, 2.7 | 0, 2.7 |
| 3, 40 for three rounds and then 14, 15 | 22%, 1.8 | 0, 3.1 | 0, 3.1 |
| 20, 32, 100 | 5%, 1.2 | 7%, 4.3 | 3%, 6.2 |
| 20, 50, 100 | 32%, 2.0 | 31%, 2.3 | 29%, 6.3 |
| 20, 100, 100 | 61%, 3.2 | 59%, 3.3 | 65%, 6.9 |

An overloaded pool now keeps a standing queue, and waits up to five rounds longer for little gain: a separate audit has no held pay as
collateral, and so needs six replays instead of two. My first attempt avoided that by continuing to sample while awards exceeded
audits, which [one refund could trigger](refund-starts-sampling.md). Separate accounts also first got the priority of a key's first audit, so
the last key of a launch waited 12 rounds where `plan` gave 5. The table was measured before that was corrected.

## Why the rest is infeasible at full scale

The claim: 400 validators that admit 20,000 workers cannot keep all of these, if only validators' checks are trusted.

1. A validator's work fits its round.
2. Every honest update is paid, after a wait that does not grow with the pool's age.
3. No key ever vests more than its honest updates earned.

It assumes that some false update differs from an honest one only in a check that costs a validator at least a fixed amount
of work for that update. Here that check is the replay: the backdoors of `docs/scoring.md` pass every other test.

By 1, a round makes at most b such checks. Take n > b honest workers. By 2, about nT updates are paid by round T, of which
at most bT were checked. So some update is paid unchecked with a probability of at least about 1 - b/n. Replace it by a false one
with the same measurements. Until it is checked, the protocol sees the same and pays it; if its key stops there, that breaks 3.
With 20,000 workers and 400 validators, b is 133 to 400.

| Way around it | Why it fails |
|---|---|
| Vest only replayed awards | Breaks 2: each round of training adds 150 rounds of audits, and 18 MB of state. |
| Pay a replayed sample n/b times its award, and the others nothing | No false update would vest, and expected pay is unchanged. It gives up 2: over 99% of honest updates get nothing. Rejecting that variance is a choice. |
| Admit only b workers | Keeps all three, in a pool of 1-2% of the size. An operator can do so with `max_workers`. |
| Let workers replay each other | It scales with n, at several times the training. Keys are free and can collude, so it lowers the probability, never to zero. See below. |
| Hold back more, or draw more samples | Lowers the probability, never to zero. What is held must vest after an honest key leaves. |
| Replay one step of every update | Still work per update, and a false update needs only one false step. |
| Replay a sum of updates | Training is not linear in its rows, so the sum costs all the replays. |
| Succinct proofs, or attested hardware | They escape the assumption. Neither exists here, and anonymous spare machines could not supply them in a round. |

**Vesting only replayed awards, measured.** The state machine with 8 validators and 8 replays each; cells give the unvested pay in rounds of pay, and the pending accounts.

| Honest keys, audits per round | Rule | After 10 rounds | After 20 | After 40 |
|---|---|---|---|---|
| 10, 10 | Either | 1.0; 10 | 1.0; 10 | 1.0; 10 |
| 60, 15 | Sampled | 7.2; 100 | 5.7; 102 | 5.0; 86 |
| 60, 12 | One audit per award | 8.0; 478 | 16.0; 958 | 32.0; 1,918 |

The wait grows by 0.8 rounds per round, which is 1 - b/n. With sampling, 43 of 60 keys that cheat in one round of eight gain, and all 60 together vest 0.976-0.989 of their honest
updates' pay (four sets of keys). So this is a limit of the design, and no longer a known issue.

**Workers that replay each other, measured.** In a prototype's simulation of the ledger, each update had three other workers as witnesses. With 10%, 30% and 50% of the keys,
attackers got 0.1%, 2.7% and 12.5% of their false updates past them. False witnesses caused 1,100 to 3,500 disputes a round, which only validators can settle.
If witnesses could also vet keys, a minority took over the vetted set. So this remains a limit of sampling, also with [certification](../certification.md).

What does hold: such a key *expects* less than its honest updates earn.

A tester who did not write this argument tried to refute it, by reading. It found no protocol with that guarantee at this scale, but showed
that my first claim, "no protocol", needed the premises on admission and on trust, and that the lottery is a choice. The argument also
does not cover a pool of a few dozen workers with two replays per validator: there, b follows from the chosen shard length and leads.

**Open training** has no procedure, so no update is false, and there is nothing to replay. Delaying its pay would add no
evidence. It is off by default.

## Five of six keys that turned to poison gained

That run's records were not available to me, but such a result needs no fault. A key with h honest and f false awards in one
audit gains if both samples are honest, which has the probability (h / (h + f))^2. It gains a little often, and otherwise
loses much. The ledger alone, 4,000 trials each:

| h, f | Keys that gain | Formula | Mean pay per honest update | Five or six of six gain |
|---|---|---|---|---|
| 2, 1 | 42% | 44% | 0.81 | 5% |
| 3, 1 | 56% | 56% | 0.87 | 17% |
| 7, 1 | 78% | 77% | 0.95 | 60% |
| 19, 1 | 90% | 90% | 0.97 | 88% |

Always replaying a key's latest update would catch exactly this strategy, and let the same key gain by ending with an honest one.
