# Unverified leads

Testers who did not write the code noted these during the work on version 6. None has a reproducing script. Later fixes may have removed some, so reproduce one before changing code.

## Seen once

- After a site had been cut off for 90 s, one of its `bench` machines had not ended its share 3.5 minutes later.
- With one storage node on an uplink of 40 Mbit/s, its copies were abandoned after 11 s again and again. In 2 of 6 rounds, clients that never retry lost 19 and 28 of 34 complete, timely reveals.
- After a node had lagged, about a quarter of the updates stayed in both copysets, with six copies.
- `wait_for_mean` has no end at a home whose status is frozen.
- Overload (102 uploads on three links of 10 MB/s) and a node's 5 s pause after the deadline lost one timely reveal, in one of two runs.
- 72 uploads of 1.1 MB on three links of 1 MB/s need 80 s with copies. They took 156 s with the rate declared. With the default rate, 45 had no receipt after 200 s.
- After a storage host was cut off for 4 s in a merge, 13 of 24 vetted workers reserved late in the next round.
- 240 and 300 honest updates of 5.9 MB took validators to 2.5 and 2.7 GiB. `validator/sums.py` and `validator/buffers.py` have separate budgets of 1.5 GiB.
- A marginal uplink is measured again after every reservation. A worker with a slow downlink skips every round, and nothing names the cause.

## From reading: deadlines and stalls

- Invalid or repeated bytes count in `Ingress.get_rate`, and bodies without `Expect` bypass the queue, so a flood could starve queued workers.
- The reservation cutoff does not move for a storage outage at the opening.
- A storage long poll can last 60 s in a log outage.
- On a read-only disk, `MeasurementFile.load_rows` makes a validator restart each round.
- A feed is not paged, so a restarted validator of a small pool gets many MB in one frame.
- `fetch_rows` makes two sequential requests per segment, and each publication carries all segments.
- `validator/jobs.py` frees no earlier job's model while a replay is unfinished at each opening.
- `join_pool` does not split a comma-separated URL, and needs a `Path` as `cache_directory`.

## Dismissed

- A restore into a new directory keeps `may-lack-records`, which is archived with `corpus/`: `test_marker_of_lost_records_reaches_a_new_directory`.
- `settle --exec` notices the failure in `echo "tx-$(pay)"`: `test_failure_in_a_substitution_leaves_the_payment_open`. In `pay && log; echo id`, the command itself tests the failure and goes on. Failing on that would also fail `is_paid || pay` and every `while read`. The manual says so.
- The archive holds no empty directory, but every writer creates its file's parent, and `pool restore` creates `public/`.
