# The cost of measuring one update

**Problem.** The pass through an update starts only when the update arrives, so it delays the round.

**Roofline.** 256 tokens through the stand-in and its adapter are 2.3 GFLOP. The best float32 matrix
product on one AMD EPYC core ran at 215 GFLOP/s, which gives 11 ms.

| Product of 256 x 256 by 256 x 704, nearly idle machine | GFLOP/s |
|---|---|
| PyTorch's default (MKL) | 94 |
| NumPy (OpenBLAS) | 110 |
| **oneDNN, which PyTorch also ships** | 211 |
| oneDNN with packed weights | 214 |

Packing gains nothing and would copy the weights. Below about 1.5 million multiplications the default
is as fast, so small products keep it.

CPU milliseconds, alternating, as best / median / worst. The 32-core machine had a load average near
150; the same oneDNN product ran at a median of 97 GFLOP/s then, which moves the roofline to 24 ms.

| | Default products | oneDNN |
|---|---|---|
| Measure one update (60 runs) | 47 / 64 / 162 | 32 / 47 / 78 |
| Its forward pass alone (40) | 45 / 60 / 86 | 29 / 43 / 65 |
| A pass 8 times as wide, per 256 tokens (6) | 53 / 67 / 77 | 30 / 38 / 43 |
| Train 16 sequences with the proof (5) | 1,705 / 1,857 / 1,904 | 1,245 / 1,294 / 1,592 |
| The same without the proof (5) | 1,165 / 1,279 / 1,437 | 798 / 817 / 1,131 |

**Decisions.**

- **One update per pass.** Many adapters per pass was the plan. A wide pass gains 0-12% and takes
  4,000 page faults against none. Alone in its pass, an update gives a juror the same bits as a
  committee member.
- **No vector is allocated per update.** Everything outside the forward pass takes 3 ms, of which the
  exact norm is 0.6 and `z` is 0.9.
- **The adapter's gradients are a separate autograd node**, so the proof's backward pass skips them.
- **Passes hold 256 tokens.** A forked process has 121 MiB of private memory after scoring.
- **Threads.** `init` on 32 spinning OpenMP threads took over 10 minutes on the busy machine. A passive
  wait policy alone brought that to 131 s, and a single thread to 72 s. Training now uses only as many
  threads as the model's layers can occupy.

**What is left.** Measuring runs at about half of the roofline. The other half is attention and
elementwise operations in Hugging Face's model code. Fusing them needs a compiler on every validator
or code per architecture, and was not tried.
