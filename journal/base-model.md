# The preset base models

**Problem.** A pool pays an update only while its gain stands out from the noise of one held-out
batch, so a preset must stay far from converged for many rounds. Its text must ship with Python.

**Wrong guess.** The first split pretrained on 2 MB of standard-library packages and fine-tuned on
the other modules. Two samples of Python source are too alike.

| Base | Pretraining | Round 1 gain of one update (nats) | Round 1 `z` (per value) |
|---|---|---|---|
| tiny | source, 500 steps | 0.007-0.013 at learning rate 1e-3 | about 10 |
| tiny | source, 100 steps | 0.002 at 5e-4 | 22 |
| tiny | prose with whitespace collapsed | 0.28 at 5e-4 | 56 |
| tiny | **reference manual as shipped** | 0.049 at 3e-4 | 51 |
| stand-in | source, 1,500 steps | 0.008 at 2e-4 | not recorded |
| stand-in | **reference manual, 400 steps** | 0.093 at 2e-4 | 297 |

Collapsing whitespace made the gap too large: the divergence jumped more than tenfold after round 1,
and half of the honest updates of rounds 2 and 3 were refused. The manual has some indented
examples, which is enough to avoid that.

**Learning rate.** Stand-in, 10 workers, no outer momentum, first version of the rules:

| Round | 0 | 1 | 10 | 20 | 30 | 40 | 50 | 60 |
|---|---|---|---|---|---|---|---|---|
| Loss at 2e-4 | 2.238 | 2.095 | 1.916 | 1.852 | 1.816 | 1.787 | 1.766 | 1.746 |
| Loss at 7e-5 | 2.238 | 2.121 | 1.957 | 1.904 | 1.874 | | | |

The lower rate was expected to be the safer one. It was not: 15% of honest updates in rounds 11-20
exceeded the divergence limit, against none at 2e-4, where the divergence stayed near 0.013 nats
from round 4 on. At 2e-4, 75-83% of honest updates were paid in rounds 31-60.
