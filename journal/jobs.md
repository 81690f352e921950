# Further jobs on one ledger

A pool trained one adapter. For another model, rank or data set, the operator had to create a new pool, and every key lost its stake, vetting and
pending pay. The model came from the genesis record at about 60 places, six of which computed a size from it once, in a constructor.

## Where a round gets its job

| Option | Why not, or why |
|---|---|
| A new pool that imports the ledger | The pool ID changes, so every client must join again. Pending pay needs the old pool to keep running. |
| The model in every opening | The layout of a 135M model is about 40 KB, for each worker and round. |
| **A logged `Job`, whose digest each opening and status has** | Chosen. `CoordinatorClient.get_named_job` is the one place that turns either into a job. The genesis record defines job 1, whose digest is None, so stored pools need no conversion and make no request. |

Clients compare digests and not numbers, because the restore of a backup can lose job 2, and the operator can start another with that number.
The digest is that of the struct's JSON. A later protocol version must therefore freeze `Job` with its records.

## When the job starts

- **After the earlier job's audits.** Validators would hold one model. But a departed key's pay waits for its audit without bound, a lost model stalls it
  for good, and a large pool needs ten rounds or more, in which every worker is idle. Not built.
- **At the end of the open round, from a queued entry.** Until then, `add-data` and `pool set` would not know to which job they apply. Not built.
- **At once, for the next round.** Chosen, since every operator entry already works so. The open round keeps its opening and its own `BatchUsage`, and finality
  does not pass its model on. The ledger needed no change: an audit names a round, and that round's opening names its job.

The cost is memory: a validator loads an earlier job's model at its first audit, and frees it three rounds after the last. The state keeps each ended job's time
per replayed sequence. Without it, the audit of a slow model counts as stalled by the clock of a fast one. Validators are paid for those replays by the new job's sequence length.

## Shared text

The same data with another model or rank is the commonest second job, so documents must keep their side. Tokens of two jobs cannot be compared.

| Option | Result |
|---|---|
| Fingerprints only | They do not see another field or text unit, and records of earlier releases do not say which side a document is on. |
| Decode the earlier rows, and encode them with the new tokenizer | Not built. Under another chat template, a prompt of 10 tokens keeps 3 of its 17 n-grams, which is below both thresholds. |
| **Read the new files again with each earlier job's tokenizer and template** | Chosen. The comparisons of `add-data` then apply unchanged, at one more tokenization per earlier job. New records also list their held-out fingerprints, for documents without an n-gram of their own. |

On a running pool with 4,000 templated tickets and three jobs (bytes, GPT-NeoX, bytes), no row changed its side, and no disclosed row was held out again.

Training text is never held out, even for another base model: nothing shows whether that model is a merged export. Held-out text that rounds have disclosed is dropped,
unless `reuse_held_out` is set, which makes the same choice within one job. Packed rows spread a long document over many batches, so a few rounds disclose a part of most.
Plain text of which half is another job's training text is held out without those passages. Only that step decodes and encodes the earlier rows, since plain text has no template.

**The running job keeps disclosing while the next is fitted.** A margin of some rounds would waste the scarcest data, and still be a guess. So when the
comparison finds shared text, it first logs `AwaitJob`, and then reads the counts. `StartJob` repeats them, and is refused if a `pool resume` let rounds use more. A plain pause
would do too, but a repeated command could not tell its own pause from the operator's. A lost job has disclosed shared text in its own order, which no skip of
batches covers, so a lossy restore withdraws the segments that it shared. The first version recorded that only for a job's first segment, and missed `add-data`.

## Interruptions

The job is built in a staging directory, so a failed fit leaves nothing. Its record is archived before any text is uploaded. It has a digest of the options and of the files' content:
a repetition finds the job logged, or logs the same job, whose batches a restore has already skipped. If data was added in between, the job is built again, and the first attempt counts as another job.

## Parameters

The log does not say whether the operator or `init` chose a value. Those that describe a model are fitted again, and printed; pay never changes by itself.
The first version fitted the windows from their current values. A small pool's 60 s would then have shortened a larger model's shard, instead of growing.

## Measured

One run on three cores, with default settings, three validators and four workers, from `tiny` to pythia-14m on the same 4,000 tickets:

| Step | Seconds |
|---|---|
| The command, with the download | 38 |
| No round was open, because the jobs shared held-out text | 11 |
| From the logged job until a worker trained, and until a validator had passed its self-test | 5.6, 5.6 |
| Until the job's first model was final, with 4 of 4 updates merged | 25 |

A third job's first round passed the four audits that the second had left.

A second run, with three coordinators, three storage nodes and `reuse_held_out`, went from `tiny` to SmolLM2-135M-Instruct. The command took 340 s beside other tests, and rounds
continued. Four workers and a validator then shared the three cores: the workers were ready after 44 to 90 s, one of them with the download, and the validator after
108 s. Two workers skipped the first round, which was final after 207 s and verified.

A worker loads before it reserves, since an unused slot costs the next round's weight. With a
large model, it can therefore miss the first round. Downloading during the round before would shorten that, and was not built.

## Rules in version 5

| | At the start of a job |
|---|---|
| Keys, stakes, balances, payout addresses, vetting, round numbers, the spent budget | Carry over. A pool that has spent its budget needs `--set total_budget=N`. |
| Pending and deferred pay | Is still audited. Validators hold the earlier base model too, until those audits end. |
| Shard, learning rate, replay counts and times, `gradient_batch_count` | Are fitted again, and printed. So are the windows, unless `sequence_replay_us` is 0, as after `init --set commit_window_ms=N`. |
| `max_rounds`, the plateau rule, `target_loss` | Count from 0; `target_loss` is unset. Other parameters stay. |
| `add-data`, `list-data`, `withdraw-data` | Apply to the new job. |

A document keeps its side in all jobs. If the data has held-out text of the running job, no round opens while the job is fitted, so
that none uses up that text. After an interruption, repeat the command, or end that wait with `pool resume`. The same files and options start no second job.
The restore of an earlier backup withdraws the segments whose held-out text a later job has shared. Correct that job's parameters in `pool.toml` before `pool apply`.
