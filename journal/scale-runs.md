# The runs on many machines

Machines have four cores and 16 GB, in three sites 80 ms apart. Links are tunnels on the machines' own cores. [The first run](where-time-goes.md) is the baseline.

## An eighth of the real size

**Question.** No machine has yet held a validator, a storage node and 40 workers with 40 MB updates. Does that fit its memory, and is its link, its disk or
its processor the limit? One large machine shares all three between the nodes, so it cannot tell. Twelve shared machines have the load per machine of `real-size.toml`.

**Answer: memory, before any reveal.** The kernel killed a validator three minutes into the commit phase. Three load generators held 2.4-2.8 GB each, of which 0.5 GB were updates.
The idle validator held 3.3 GB of buffers that its self-test had freed, and its replay process 2.0 GB. I had expected the row gradients to be the limit.
The scenario now has two load generators per machine, and processes return freed memory between phases.

## Full size, during the redesign

**Questions.** 100,000 workers have never finished a round under these rules: do five coordinators and 100 storage nodes carry their requests? And with folded previews,
one pass in storage and sums on estimates, what limits the storm? Both depend on 400 validators and 100 storage nodes with processors and links of their own. One round of each is enough.
