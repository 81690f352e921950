# What a small pool costs in CPU time

The speed-up counts rounds, and says nothing about the bill. `benchmarks.cpu_efficiency` runs a live pool of four workers and three validators,
and plain PEFT processes of four lengths with the best of three learning rates. It interpolates PEFT's CPU time at the pool's evaluation loss.
The script must not import `hearthline.model`, whose pinned kernels would apply to PEFT too.

The stand-in on the standard library, on an idle machine with 32 cores, with
`--rounds 2 --set commit_window_ms=26000 --set reveal_window_ms=4000 --set failover_ms=1000`. Each run has its own evaluation set.

| Loss | CPU seconds: workers | Validators | Servers and supervisor | PEFT | Ratio |
|---|---|---|---|---|---|
| 2.085 to 1.814 | 139 | 127 | 12 | 15.8 | 17.6 |
| 2.137 to 1.848 | 132 | 110 | 9 | 13.1 | 19.1 |
| 2.039 to 1.721 | 143 | 111 | 8 | 15.3 | 17.1 |

That is three factors. The four workers together gained about what PEFT gains from one worker's sequences. A worker spends about 2.4 times as
much per sequence, with its preconditioner, its declared gains and pinned kernels. The other roles then almost double the total.

I had expected the first factor to be near 1, as in `benchmarks.learning`, which runs 30 rounds. Two rounds probably leave the momentum no time
to help, and the first one's shards were cut to 40-70%. Longer runs and the default windows were not measured.
