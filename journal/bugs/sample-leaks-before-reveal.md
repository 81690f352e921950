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
- **What remains:** A replay that ends after half of the reveal window is still visible, and so are a validator's repeated row downloads among all others. Giving partial shards weight only
  after a replay would close every such channel, but a pool of slow workers would then learn as in a fallback.
- **Tests:** `tests/protocol/test_sample_secrecy.py`, `tests/validator/test_report_delay.py` and `tests/validator/test_checkpoints.py`.
