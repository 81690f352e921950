# The worker's API and recovery

## One saved file instead of a state machine on disk

A key has one commitment per round. A worker that crashes after its commit, and loses the update or
the salt, cannot be paid in that round. So the update and both signed messages are written to one
file, and fsynced, before the commit is sent.

The alternative, not built, records how far the submission has come. It is unnecessary: the pool
answers an identical commit or reveal with the same receipt, so a restarted worker repeats every
step.

The first version cancelled the upload as soon as the round ended. The restart test showed that a
worker which came back after finality was paid but lost its reveal receipt, because the end of the
round always won the race. The upload now gets 2 more seconds.

## Refusals are outcomes

`submit_update` returns when the round is final, since there is nothing to train on before that. A
late commit or a full pool is an outcome with a reason, not an exception, so a custom loop without
error handling keeps running.

## 16-bit adapters

The update is `trained - initial`. A bfloat16 model starts from the round's adapter rounded to 8
significant bits, so subtracting the float32 adapter would submit the rounding error as noise.
`compute_update` rounds the initial adapter to each tensor's type first. An untrained adapter then
gives exactly zero in all three types.

## LoRA variants

A list of known variants to refuse would accept the next one that PEFT adds. Instead, every field
of the configuration must equal plain LoRA's, except for a list of fields that cannot change what
the tensors mean. A bare state dict is not accepted, because rsLoRA's tensors look like LoRA's.

## The uplink

The first idea was to shorten training on a slow uplink. That buys almost nothing: reveals are
refused until commits close, and the proof, the only part that shrinks, is 8 kB of the stand-in's
2 MB update. So the first version did not measure, and named the required rate after a zero. A user
on a slow line thus trained for a whole round, took a slot, and only then learned why.

| Way to measure | Verdict |
|---|---|
| Time the download of the model | Home lines are asymmetric. |
| Time the previous reveal | Costs the first round, and a worker that skips rounds never learns that its line has recovered. |
| Let the storage node time the body | A buffering proxy in front of it would hide the line. |
| **Time probes that the node discards** | Chosen. |

Probes grow fourfold from 16 KiB until one takes 2 s or proves the required rate, so a fast line
sends 2 to 8 seconds' worth of that rate, once. A wrong "too slow" costs pay and a wrong "sufficient"
only electricity, so every doubt resolves to training: a low rate needs two measurements, the higher
one counts, it gets a tolerance of 25%, and a failed measurement counts as sufficient.

Through a throttling proxy at 20, 100 and 300 kB/s, with 416 kB/s as the sufficient rate, the result
was 19.8, 99.2 and 295 kB/s after 7 to 10 s. At 1 MB/s it stopped after 1.5 s with 936 kB/s. One run
each, on loopback; a line with real latency was not measured.
