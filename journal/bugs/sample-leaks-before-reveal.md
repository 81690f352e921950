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

- **A related escape:** The last eighth of a replay outlasts the reveal window if the commit window is over about seven times as long. A false partial shard's
  sample then stays undecided, and the round is certified. Replays now have 8 to 64 parts, by the ratio of the windows.
- **What remains:** `/metrics` counts log entries and requests, among them the late reports on partial shards. Other audits and the gradient add noise; I did not measure the signal.
- **Tests:** `tests/protocol/test_sample_secrecy.py` and `tests/validator/test_checkpoints.py`.
