# K28: evaluations grew with the workers

Version 5 screens a round's newcomers and a fixed quota of vetted keys, and [limits only the newcomers](../certification-simulation.md#work).
Test: `tests/protocol/test_evaluation_bound.py`. The rest of this file describes version 4.

- **Found by:** a tester who did not write the code.
- **How it showed:** With 14 validators, the busiest counted 49 evaluations for 250 workers and 82-85 for
  2,000. `bench` had no check of this.
- **Cause:** Whole row checks of the first reveals came on top of the budget, and the capacity assumed 0.15 rows per seat.
- **Fix:** In version 4, the capacity is what the budget covers with a whole row per seat, and nothing comes on top.
  `bench` checks the validators' counters (`P5/evaluations-exceeded`).
- **Why not both:** Noise is stopped only by a row check on every seat (`k20-noise-and-clones.md`). For 2,000 workers on 14 validators,
  those and the smallest slices cost 53 evaluations, and gradients and votes 10 more. Correct pay came first.

| The tester's command | Commits | Busiest validator |
|---|---|---|
| 250 workers | 251 | 30.2 |
| 2,000 workers, with a commit window of 220 s | 981; the capacity is 986, so **about half got no slot** | 37.7 (+25%) |
| The same with 240 s, on overloaded cores | 981 | 46.4 (+54%) |

The second run's counters show no replay, so these counts are not comparable with the tester's. Eight replays of its shards add 24.

- **Cost:** The default budget admits 70-74 workers per validator instead of 287-371, and 19 with batches of 16. Admitting all 2,000
  needs a budget of 59. `init` raises it to admit 60 per validator unless the pool is small: 400 validators with nine seats admit
  24,088, and 22,884 with 5% absent. `pool upgrade` also raises it for the pool's recent workers. With
  `full_reward_worker_count = 0`, the pay per update follows the capacity, and so rises.
- **Still open:** Workers beyond the capacity are refused or cost more evaluations. With batches of 16, 50 workers per validator need
  over 64 evaluations, and `init` chooses a budget of up to 114. With two gradient batches, the simulation grew by 34% from 500 workers to the capacity.
- **Tests:** `tests/protocol/test_evaluation_bound.py::test_four_times_the_workers_cost_at_most_a_quarter_more_evaluations`, which was expected
  to fail in version 4, `tests/bench/test_checker.py` and `tests/operations/test_replay_defaults.py`. The expected failure for 50 workers per
  validator was removed in 4d4390f, since the budget now limits only newcomers.
