# `verify` accepted pay for tasks that no round had

- **Found by:** a tester who did not write the code.
- **How it showed:** One "replay" of 10^9 sequences of a key without a slot, signed by the operator's validator, raised its reward from 74 to 880 million. Any number of signed sums was paid too.
- **Cause:** Replays without a result were excused for any key that had not revealed. Sums were paid by count, and a record does not show which were requested.
- **Fix:** A replay of the round's own update must be of a committed shard that can have a vote, within the budget of votes, and must have a vote's lead.
  A gradient's signers must keep their lead up to the last of them. Sums [earn nothing](../record-mutations.md#sums), and `verify` lists a penalty for one as unchecked.
- **Its cost:** A sum earned the tokens of one divergence, 24 to 512. Version 5's sums stay trusted.
- **Test:** `tests/operations/test_forged_audits.py`, `tests/operations/test_record_mutations.py`.
