# A fault run on starved cores had an empty round (not a bug of the pool)

- **Found by:** a rerun of random fault seed 101002, whose history was not kept.
- **Reruns:** A round with enough CPU time accepts 33 updates.

  | Cores per run | Runs | Fewest accepted updates in each run |
  |---|---|---|
  | 2 | 6 | 6, 6, 4, 5, 5, 8 |
  | 2, with the generators in their own session | 2 | 15, 22 |
  | 1 | 3 | 1, 2, 2 |
  | 0.5 | 2 | 0; the other run exceeded `stall_timeout_s` in round 3 |
  | 0.5, later | 6 | 1, 1; four runs exceeded `stall_timeout_s`, one of them after two empty rounds, and were not analyzed |

- **Cause:** Nobody committed in time. In the empty round, the generators estimated 40 and 44 s of training for a commit window of 8 s. They had
  not trained 38 of 40 keys, and sent the other two commits 0.7 and 1.2 s after the final deadline. All three reference workers logged that they skipped the round.
- **Fix:** None. The check for empty rounds stays, so these runs need at least two cores each. The CI scenarios fit their window to the measured training time.
- **Also found:** [Repeated gradients](restarted-attempt-repeats-gradients.md), in the run that stalled.
