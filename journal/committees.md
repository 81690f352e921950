# Committees, juries and spares

## Seats against bandwidth

A score is wrong only if no honest member of its leaf reports. Exact probabilities per leaf for 400
validators, of which 20 are silent; downloads are per validator for 20,000 updates of 40 MB:

| Seats | 15% colluders | 25% | 33% | Download |
|---|---|---|---|---|
| 5 | 1.8e-4 | 1.9e-3 | 6.7e-3 | 10 GB |
| 7 | 9.7e-6 | 1.9e-4 | 1.0e-3 | 14 GB |
| 9 | 3.5e-7 | 1.6e-5 | 1.4e-4 | 18 GB |
| 11 | 1.1e-8 | 1.3e-6 | 1.9e-5 | 22 GB |

Seven is the smallest size under 1e-5. More seats also thin the evidence per update, because the
token budget is fixed. With 457 leaves, seven seats still allow one wrong leaf in 226 rounds under a
permanent full-strength attack. A pool that expects one should use nine.

The first version was at 1.03e-5: with three colluders and four silent members, one fast colluding
spare completed the quorum. Spares now get a grace period as well.

## Sending every disagreement to a vote

Counted with the real sampling code, not run: 303 of 457 leaves hold both a colluder and a working
honest member. If colluders falsify every update, that is 13,260 juries of 41, or 1,599 further
updates per honest validator beside its own 350: 5.6 times the work. One jury per accused validator
gave 60 juries and 1.07 times the evaluations in the simulation.

## What the tests changed

- **Inconclusive juries.** A vote first ended at its first timeout once three quarters had voted. The
  property test found schedules in which one liar and one slow honest voter made a jury of four
  inconclusive, so the same liar bought a second jury. A vote now stays open while the silent seats
  could still complete a majority.
- **Spares under timed reveals.** Spares first started when the pool as a whole had reported. Hostile
  workers that reveal at the last instant leave a few honest validators seconds behind, so 119 leaves
  got spares, whose work delayed everything else. Simulated rounds took 10-19 s against 2.9 s, with up
  to 63 evaluations against 42. Waiting for each member's own backlog gave 7.1-8.6 s and 44.5.
- **Reopened sums.** A timed-out sum reopened all of its children, which timed out in turn. On
  overloaded machines such a round did not finish in 150 s. Inputs are now recomputed only when their
  storage node is down or has restarted, or after three timeouts.

## Choices made by argument

- A missing seat is split among several spares. One spare would need 44 updates with their
  challenges, about 9 s at 2 s per evaluation, and silent colluders leave about 15 leaves short in
  every round.
- One checked result closes a sum. A second adds nothing to a checksum that cannot be forged.
- Storage nodes build the model. They are already trusted with the checksum, the work is a few
  milliseconds, and a committee would add a failure probability to P2.
- Step losses go straight to jury-sized votes. Most validators are idle by then, and a small committee
  would add a grace period and, on any lie, a second evaluation. The cost falls on small pools, where
  one validator measures several steps in sequence. Large pools [split the batch](storm.md).
- Jurors are drawn from all unsuspended validators. Preferring those that have answered would favor
  colluders that report without computing.

## Not prevented

A colluder that stays inside the tolerance, or waits for a committee that it holds, earns full pay.
The tolerance on a score is about 2% of the reference score.
