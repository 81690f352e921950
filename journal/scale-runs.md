# The runs on many machines

Machines have four cores and 16 GB, in three sites 80 ms apart. Links are tunnels on the machines' own cores. [The first run](where-time-goes.md) is the baseline.

## An eighth of the real size

**Question.** No machine has yet held a validator, a storage node and 40 workers with 40 MB updates. Does that fit its memory, and is its link, its disk or
its processor the limit? One large machine shares all three between the nodes, so it cannot tell. Twelve shared machines have the load per machine of `real-size.toml`.
