# A key could learn before its reveal whether it was sampled

- **Found by:** the [independent check of certification](../certification-check.md), before the release.
- **Why it matters:** The bound assumes that only a key's own auditors know of its sample. An attacker that learns more between commit and reveal
  withholds the sampled false updates, reveals the others, and is never refuted.
- **Causes and fixes:**

  | Channel | Who saw it | Fix |
  |---|---|---|
  | Samples got their task IDs in commit order. Two consecutive IDs cleared every commitment between them. | Colluders | IDs follow the secret draw. |
  | An auditor's token count includes the end of a partial shard, whose length the key chooses. | Anyone, in `/v1/tree` | The counts are 0 until the seal. |
  | The sample of a partial shard closes later, and an answer to a closed task had another error code. | Any validator | Only assignees get `task_closed`. |
  | Reports on full shards were logged at once, and those on a partial one later. | Anyone, in `/metrics` and the status's time | If a round has a partial shard, all samples are reported at half of the reveal window. |

- **A related escape:** The last eighth of a replay outlasts the reveal window if the commit window is over about seven times as long. A false partial shard's
  sample then stays undecided, and the round is certified. Replays now have 8 to 64 parts, by the ratio of the windows.
- **The last channel, measured:** Three validators replayed three of six keys, one of which committed 767 of 768 sequences. In the first 0.1 s after the commits closed, `hearthline_log_entries`
  rose by 11 or 12 in the three rounds without that key in the sample, and by 8 or 9 in the two others. An attacker that reveals only if no report is missing is never refuted,
  and gets about 1 / (e x 50) = 0.7% of the weight (calculated). Hiding that counter would not do: the log's index and the pool time show each batch too.
  Reporting after each update's reveal would be worse, since the keys that reveal last could count the missing reports of full shards.
- **The defaults outlasted that time.** The number of parts follows `commit_window_ms`, but the window [grows with the sample](../replay-defaults.md). Each of 12 validators has nine
  replays of about 190 s, in eight parts. Three sampled partial shards take 71 s of the 60 s, and six outlast the reveal window (calculated). An attacker can add honest partial shards to get there.

  | Option | Result |
  |---|---|
  | More checkpoints | 30 per replay for 12 validators, and about 380 for 3, each of which has 30 replays. |
  | Report after the longest possible remainder | About 3.5 minutes for 3 or 12 validators. The round would wait for replays. |
  | No weight if the drawn sample turns out late | Unsound: the attacker withholds when it sees the delay, and is never refuted. |
  | Never merge an unreplayed partial shard | A large pool of slow workers would learn as in a fallback. |
  | **The same, only if the opening allows late reports** | Chosen. Such a round's window has grown, so a worker has several times a shard's time. Pay is unchanged. |

- **An independent check of that rule** found no way around it while most keys send full shards. For 44 pool sizes from 3 to 400 validators, with and without excluded auditors, none of 1,680 draws gave
  an auditor more samples than the rule assumes. Slow keys' pay is the same to the unit with and without it, and no round fell back. Of 150 simulated keys with 12 validators, 114 have a gain:

  | Keys that send 63 of 64 sequences | 0 | 10% | 30% | 60% | All |
  |---|---|---|---|---|---|
  | Merged updates with the rule; without it, 114 | 114 | 107 | 92 | 69 | 45 |

  The sample is drawn before any length is known. So if only a share s of the eligible keys sends full shards, the bound on false weight grows by up to 1 / s, and below about 5%,
  the count of punctual reports shows an attacker whether its full shards are sampled (both calculated). Counting only full shards toward certification would prevent that,
  but 30% of the keys and the colluders could then force a fallback for free.
- **What remains:** The rule trusts `sequence_replay_us`, which has a margin of 1.4, so much slower validators still report late. The same margin must cover the running part of an earlier audit. A validator's repeated row downloads are visible among all others.
- **Tests:** `tests/protocol/test_sample_secrecy.py`, `tests/validator/test_report_delay.py` and `tests/validator/test_checkpoints.py`.
