# A job held out passages that another job had published

**Found by** [an independent check](../records-check.md): the pages of job 1, each after a new comment of half its length, as the data of job 2.

**Cause.** Such a document is under 75% public, so it can be held out. Within one job, it then loses its public passages. Another job's tokens were only compared, and
nothing was removed.

**Fix.** If a document is half the training text of another job, that text is decoded and encoded with the new tokenizer, and the same removal applies.
Refusing such documents would have left a corpus with one template without held-out data.

**Test.** `test_text_is_held_out_without_the_passages_of_another_job` in `tests/operations/test_shared_job_text.py`.
