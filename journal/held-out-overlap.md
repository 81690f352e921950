# Keeping held-out text out of later additions

**Problem.** 0.1.0 recognized a known document by a hash of its rendered text. With a chat template
that prints the date, adding the same file a day later published 223 of 251 held-out documents.
Another `--field` or `--text-unit` had the same effect.

| Option | Outcome |
|---|---|
| Fix the date given to the template | Not built: it covers one cause, and no stored pool. |
| Hash the messages instead of their rendering | Kept. It cannot help a pool of 0.1.0, or another field. |
| Drop a document with any 8-gram of held-out data | Not built: every conversation shares its template. |
| Compare 8-grams that are held out and not public, sampled by hash to bound memory | With one in eight, it published 2, 5 and 25 of 347 held-out paragraphs in the three cases below. |
| The same without sampling, indexing 2^25 n-grams at a time | Chosen. |

The test adds 4,000 known paragraphs of Perl's manual in another form, with 2,000 new ones, using
SmolLM2's tokenizer:

| Form | Held-out paragraphs published | Public paragraphs among the newly held out |
|---|---|---|
| with a dated prefix | 0 of 346 | 2 of 554 |
| split into question and answer | 0 of 346 | 0 of 546 |
| first half only | 0 of 346 | 0 of 545 |

A limit of 75% public n-grams alone let 277 of 550 through in the second row, since a template adds
n-grams. Holding out the clearly new documents first fixed that. This direction is still sampled.
With an index so small that most paragraphs had no sample, 167 to 229 of about 500 got through.

The price is new documents that are dropped. Adding the second half of a corpus to the first dropped
29 of 7,767 paragraphs, 8 of 190 source files and 17 of 9,900 templated sums.

On a pool that 0.1.0 created with the dated template and that was then upgraded, the same file added
nothing. Together with 2,000 new conversations, it published 0 of 250 held-out ones.

**Scans.** At first each part cost one scan of the training files, six for a 10 GB corpus. Now one
scan passes through a Bloom filter of all held-out n-grams, and the parts read only what passed.
With 226 million synthetic public tokens, a tenth of them repeated phrases, and the index and filter
scaled down by the same factor of 8, 16% passed. Alternating on a busy machine, the comparison took
136, 69 and 188 s before, and 39, 44 and 38 s after, with equal results.
Adding 100 MB to the 10 GB pool, which had never finished, then took 279 s, 605 CPU-seconds and 2.2 GiB in one
run. By stack samples, about half of that time indexes the parts, and a third goes to the two scans.

**Within one segment,** the same comparison returns near-duplicates of training text to the training
set. That took 0.3 of 10 percentage points from the held-out share of the manual. For the templated
sums it would take nearly all, so it stops at half and says so.

**A wrong guess.** Dropped documents were at first not fingerprinted. Repeating the command then found
three of them new, because other added documents had made their n-grams public.

**Limit.** A fragment of under about 12 tokens, at the edge of a held-out row, is not protected.

## Rules in version 5

Documents that differ only in case, whitespace, Unicode form or system prompt are duplicates. Whole
documents are held out, chosen under the pool secret; texts over 32,768 characters count in sections.
Variants of such a text are not recognized if a release up to 0.3.0 added it.
One that the training text half repeats, or whose answer it has (unless over eight conversations share that), is not held out, unless that would halve the
held-out data, which `init` reports.

A round uses up to `gradient_batch_count` + 1 batches. `init` holds out 10% to 25% of the tokens, or
`--held-out-percent`, and lowers `gradient_batch_count` until they last `max_rounds` or 50 rounds. It prints the epochs that those rounds allow.
`add-data` holds out the same share, by a threshold on each document's hash, so regrouping files moves no document to the other side. If that gives under two batches or
half of the share, it takes further documents. In a pool created before 0.5.0, it holds out 10%; give it the `--held-out-percent` of `init`.

After an interrupted `add-data`, repeat it, or run it without files to finish it. To cancel it, give the number of its segment, which
follows the last one of `list-data`, to `withdraw-data`. Until then, `add-data` refuses files that lack any of its documents, and names that
number. Its training text may already have been uploaded, so it counts as public. After the restore of a backup, finishing it needs its files.

`add-data` skips known documents. It also compares runs of 8 tokens with all held-out data, and
drops a document that would publish a held-out passage under another field, unit or template.
Shorter fragments and paraphrases are not recognized. The same comparison keeps public text out of the
held-out data, but is then sampled and can miss short documents in an addition
of gigabytes. Text is boilerplate if the pool has it over eight times, and so do over eight and over 1% of the added documents.
Documents that are mostly boilerplate are held out only if too few others exist. Plain text of which half is public is held out without its public passages.
Under a new prompt, a public answer is recognized only if it is unchanged and was published as an answer.
One that is as frequent counts as a class label and can be
held out. A withdrawn segment's documents can be added again, but those with text that a round disclosed
are not held out again. If too few others are left, add new documents with them. `--field` and `--text-unit`
default to those of all earlier additions, also withdrawn ones. While the round of a withdrawal is open, `add-data` drops
the documents in that round's batches.
