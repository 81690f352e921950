# Review of defaults, tolerances and the test run

A reader who wrote none of the code went through every caveat in the docs, and followed one update
from commit to reward.

## The tolerance of loss votes

Score tolerances grow with the model's float32 rounding error, which `init` measures. The tolerance
of step and evaluation votes was a constant 1e-4 nats, tested only on the built-in models, whose
error per token is 1e-6. That of pythia-14m is 2.5e-4.

Measured on pythia-14m with a perturbed initial adapter, on four parts of 2,048 tokens, between this
machine's default kernels and SSE4.1 ones: the losses differed by 8.1, 6.6, 8.7 and 15.6 millionths of
a nat. Votes agree within 12.5, and suspension starts at 50. So a pool of mixed CPUs would have had
inconclusive votes, and a model with a few times that error would have suspended honest validators.
The tolerance is now the larger of 1e-4 and the rounding term of the scores: 7e-4 in this case.

## Caveats that became defaults

| Caveat | Now |
|---|---|
| Without TLS, the operator token and new held-out data travel in clear text | An `http` URL beyond loopback is refused without `allow_cleartext`. |
| `add-data` with another `--field` or `--text-unit` than before publishes held-out text (not even a caveat) | They default to the earlier values. |
| Without `--data`, the corpus is the Python standard library, so anyone has the held-out text | `--data` is required beyond loopback. |

The first version of the TLS check broke the fault runs on virtual hosts, which rewrite the node
URLs after `init`.

## A server that poses as a pool

Genesis records are public. A server could serve that of pool A, collect signed answers to invented
tasks from a validator with stake in A, and replay them there to get it slashed.

| Option | Outcome |
|---|---|
| `--pool-id` | Optional, and it passes if the attacker advertises A's ID as its own. |
| Pin the pool ID in the key's directory on first use | The obvious fix, and useless: the directory is pinned to A, which is what the attacker serves. |
| Pin the URLs too | The first use is unprotected, and validators stop when the operator changes coordinators. |
| A challenge that the coordinator signs | The attacker relays it to A. |
| Sign a digest of each task's inputs in its report | Sound even without TLS, but it changes every task and report, and leaves `leave` requests open. |
| The pool key signs its coordinator URLs | Chosen. No state, and TLS authenticates the hosts. An alias of a coordinator is refused. |

A former coordinator URL stays valid for whoever kept its signature, so keep control of old host names.

## The test run

With `--dist loadfile`, pytest-xdist starts the files with the most tests first. The slowest files
have few tests, so they started last and ran alone at the end. Tests are now distributed singly,
slow directories first; only a file with a module-scoped fixture stays in one process.

Most of pip's time went to compiling the bytecode of torch and transformers on one core. With
`--no-compile`, its CPU time fell from 113 s to 50 s (one run each), and `compileall` does the same
work on all cores. Without any bytecode, every node that a test starts would compile its imports again.
