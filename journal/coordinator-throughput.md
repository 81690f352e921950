# Coordinator throughput and latency under load

The target is 5,000 commits or receipts a second in one process under 1 GiB, and a final round
readable within about 200 ms. `python -m benchmarks.coordinator_load` drives real coordinators
through rounds of 20,000 signed commits and reveals with 400 scripted validators.

**Every figure up to "Second pass" comes from a 32-core machine with a load average of 100-190 from other work**,
except the first run, during which it rose from 17 to 105. That inflates CPU time as well as wall time: the
same code spent 139, 319 and 510 µs per commit in three consecutive rounds. Compare only rows of one table.

## Where the time goes

A request costs 66 µs of HTTP in the best round, a signature check 58 µs and a receipt about 28 µs.
That puts the limit of one process near 6,500 commits a second. The profile is flat: socket writes
11%, signature checks 6%, the state machine 4%. Decoding a report of 44 rows takes 13 µs.

| One coordinator | Best run | Other runs | Target |
|---|---|---|---|
| Commits per second | 5,017, before the admission queues | 800-3,100 | met once |
| Reveals per second, each checked, logged and fed to 7 validators | 2,047 | 500-1,100 | missed |
| Peak memory, MiB | 322 | up to 433 | met |
| Model entry until a result is readable, ms | 271 | 390-1,100 | missed |

A reveal is not only a receipt: it also costs a check request and its share of seven feeds.

## Admission queues

With 4,000 polling workers each, five coordinators lost their quorum for 8-15 s although etcd was
running. asyncio runs every ready handler in each iteration, and one call to the log needs about ten
iterations. Requests now wait in queues that admit a fixed number per iteration.

Three runs each, side by side, with 10,000 workers, 14 validators and 4,000 concurrent readers:

| Requests per iteration | Median append during the reads, ms | CPU per read, µs | CPU per commit, µs |
|---|---|---|---|
| unlimited | 1,289-1,528 | 198-231 | 246-363 |
| 32 | 90-114 | 238-302 | 283-469 |
| 8 | 34-44 | 285-381 | 477-506 |

Reads keep 8, since they compete with the next hop of the round. Commits do not, so they get their
own queue of 64; I did not measure that value by itself.

## Garbage collection

In a full-scale round, the writer's profile blamed JSON decoding for a quarter of its time, but all
its reports decode in under 0.1 s. Decoding allocates, so collections are a likely explanation: they
run inside it. From the seal to finality, two runs each:

| Policy | Collections | Total, s | Longest, s | Process CPU, s | Memory growth, MiB |
|---|---|---|---|---|---|
| young threshold 50,000 | 5 | 0.81-0.87 | 0.47-0.56 | 5.1-6.3 | 71-72 |
| collect and freeze every 0.5 s | 28-29 | 1.05-1.12 | 0.08-0.12 | 5.9-6.1 | 70-72 |
| the same, suspended from the seal (chosen) | 0 | 0 | 0 | 4.9-5.3 | 68-70 |

I had assumed that a high threshold keeps collections off the critical path. It only made them
longer. They freed about 5,000 objects in that interval, so suspending them costs no memory.

## Not measured separately

- Clients move away from the writer, which every write waits for.
- `task_closed` and `already_reported` cannot be undone, so they skip the read barrier.
- Before the grace period, the state machine skips leaves that only wait for reports.
- During the reveal phase, feeds are answered at most 4,000 times a second in all.
- A slow barrier is reported but runs on. Restarting it could keep an overloaded coordinator
  unavailable for good.
- The latest round is served from memory. Its rows are inserted with one `json_each` statement per
  500 results, so the GIL is not reacquired for each row. Accounts wait for that insert, which
  ended 0.6-2.7 s after the model entry when it was a single statement.

## Second pass

### Roofline

Python 3.11 without profile-guided optimization, on one virtual core:

| Cost per request | µs |
|---|---|
| Ed25519 verification; signing a receipt | 51; 30 |
| Decoding a signed commit; encoding it | 4.3; 0.3 |
| The log: one fsync per 20 ms batch, on another thread | not limiting |
| A bare `asyncio.Protocol` that splits the headers and answers from a task, 16 / 500 connections | 17-19 / 26 |
| aiohttp's low-level server with an empty handler | 52-56 / 74-86 |
| aiohttp's application with our middleware and an empty handler | 55-65 / 83-105 |

With a bare protocol, a commit needs about 120 µs, or 8,000 a second. With aiohttp it needs about
190 µs before any state machine, or 5,300 a second. It takes 350 µs: by `perf`, 55% in the interpreter,
24% in libsodium and 12% in the kernel, with no other hot spot. The load generator is not the limit:
it sends over 23,000 requests a second to the bare protocol, and the coordinator's core is saturated.

I expected an idle machine to reach the earlier best run of 5,017 commits a second. It did not, with
either version. Three alternating runs each on an idle machine, one coordinator:

| Measure | 0b73682 | b6ec486 |
|---|---|---|
| Commits per second | 2,332-2,800 | 2,706-2,967 |
| Receipts per second | 1,292-1,395 | 3,475-4,250 |
| Reads per second | 2,942-3,020 | 3,512-3,824 |
| Seal to recipe, ms | 2,720-3,117 | 1,971-2,857 |
| Model entry to a result, ms | 255-287 | 160-236 |
| Peak memory, MiB | 351-353 | 314 |

The commit rates overlap. In the new version, four reveals share a check request, as four entries
already shared a request. Storage nodes form such batches only when requests queue up; a coordinator
with spare time gets single checks.

Five coordinators with 20,000 waiting workers, the same way. The candidate also has validators' batched reports:

| Measure | 0b73682 | 12b0b55 |
|---|---|---|
| Commits per second | 5,536-6,609 | 6,219-6,378 |
| Receipts per second | 3,547-4,796 | 5,773-7,004 |
| Seal to recipe, ms | 2,008-2,814 | 1,974-2,132 |
| Model entry to a result, ms | 167-386 | 178-215 |
| Model entry to all statements, ms | 1,225-1,679 | 1,199-1,317 |
| Peak memory, MiB | 313-317 | 277-278 |

Only receipts and memory differ beyond the noise. On loopback, the smaller statements save little. The
scripted validators vote at once, so the worker results may not be built ahead in these runs.

### Each change

Single runs and profiles on a machine with a load average of 20-45, where equal runs differ by 30%:

| Change | Gain |
|---|---|
| [Lockstep bisection](duplicate-search.md) in the duplicate search | 114-145 µs per receipt to 35-53 |
| No second signature check of what a storage node relays | 8% of the receipts' profile, and a cache |
| A cached `msgspec` decoder: `decode(type=list[...])` analyzes its type in every call | 37 µs per entries request to 5 |
| Sampled garbage collection | 8% of the commits' profile, 10% of the receipts', 21% of the reads' |
| Batched reveal checks, with feeds held for 0.4 s while receipts queue (not separated) | 596 µs per receipt to 297-408 |
| Worker results built and encoded during the step search | finalizing: 148-183 ms to 53 |

Collecting every 0.5 s scanned every request in flight to free about 14 objects, all from one closure
that each read barrier left behind. That cycle is gone, and a collection now runs every 10 s unless it
finds garbage. The full collection of each round remains: 1.0 s at 20,000 workers, and probably most of a 6 s
stall at 100,000 with 18,000 connections. Each coordinator now picks its own time for it, in the commit window.

Passing the pre-encoded results to the digest as `msgspec.Raw` gained nothing (84 ms against 69-75).
The encoder copies them into a new buffer of that size, and page faults are probably the cost. Hashing
the three parts in turn takes 5 ms.

### What did not help commits

| Attempt | µs per commit |
|---|---|
| Unchanged | 303, 316 |
| 4 validators instead of 400, so no idle feed polls | 327 |
| The same with 128 and 250 connections instead of 500 | 297, 318 |
| `PYTHONMALLOC=malloc` with transparent huge pages | 426, 448 |

Verifying in batches on another thread gave 3,566-3,765 commits a second, against 2,764-4,264 inline.
That is inside the noise, so it was not kept.

What is left is replacing aiohttp's server, for an estimated 1.5 to 2 times. That means a second HTTP
implementation facing the public, beside the one that storage nodes use. The full storm needs 48 commits
a second on average, so I left it.

## Deferring the full collection

The [third pass](#removing-the-cycles) replaced this policy.

The full collection is due 10-50% into the commit window. With the default window that is 42-210 s after
finality, when workers have their statements. With a short window, or workers that were shed, it hits
the readers: in the benchmark's window of 20 s it ran among 4,000 of them. It is now deferred by 1-5 s,
at most 20 times, while the process uses over half a core.

`--rounds 1 --commit-window-s 12 --waiting-workers 10000`, alternating, on four cores of a machine with a
load average of about 30. The third old run missed its commit deadline and gave no figures.

| Measure | At a fixed time | Deferred |
|---|---|---|
| Slowest append during the reads, ms | 1,713; 1,141 | 571; 752; 636 |
| Peak memory, MiB | 418; 416 | 445; 447; 448 |
| Full collection, s | 1.39; 0.99 | 0.81, idle; the other two runs ended before it |

I expected an idle collection to be short. It is not: it freed 150,000 objects, probably the cycles of
closed connections, against 117,000 before the readers had left. So the pause is moved, not removed, and
the garbage stays longer, which costs 30 MiB. I did not repeat the run with 100,000 workers. In
`benchmarks/soak.py`, the largest coordinator had 67.8-69.6 MiB from round 25 to round 125.

## Memory over many rounds

`benchmarks/soak.py`, the largest coordinator's resident set in MiB, one run each:

| Version | Round 25 | Round 300 |
|---|---|---|
| 0b73682 | 68.6 | 79.2 |
| No signature cache, and `PRAGMA shrink_memory` before each write | 69.1 | 72.3 |
| The same with `malloc_trim` after each full collection | 68.6 | 69.4 |

The last version had 72.3 MiB at round 600, against 88 before; neighboring samples differ by up to 2.7 MiB.

In the second run, Python's block count was constant and `mallinfo2` showed 0.7-1.2 KiB more in use per
round, but free space in glibc's heaps grew by up to 16 KiB per round. That was the unexplained part. The
likely cause is the duplicate search, which builds a slightly larger table of published sketches in every
round, so the freed one never fits its successor. That history stops growing at 1,024 rounds, and its table
at 3 MiB.

A synthetic pool with rounds of 0.26 s grew by 36 KiB per round for another reason: every new round
postponed the full collection, so none ever ran.

## Third pass

**The targets are still missed.** Three alternating runs on an idle machine with a steady CPU (60 µs per
signature check), with `--waiting-workers 20000`. The second commit also has other changes of that day.

| Measure | 79095ef | 457fd8b |
|---|---|---|
| Commits per second | 2,855-3,006 | 3,316-4,044 |
| Receipts per second | 3,739-3,868 | 3,184-3,791 |
| Reads per second | 2,640-3,748 | 3,404-3,833 |
| Seal to recipe, ms | 3,623-4,615 | 3,153-3,478 |
| Model entry to all statements, s; set by `Retry-After` | 29.2-29.8 | 29.7-30.1 |
| Slowest status read meanwhile, ms | 543-1,364 | 69-115 |
| Peak memory, MiB | 436-471 | 515-519 |

Commits gained a fifth, and receipts nothing. I did not find the cause of the extra memory.

A core's speed varies too much here to compare separate runs. So I also ran two coordinators at once,
both pinned to one core, where they share every slowdown. CPU time per item in µs, three pairs each:

| Pair | Commit | Commit, event loop only | Receipt |
|---|---|---|---|
| 79095ef to 457fd8b | 372 to 308; 330 to 300; 452 to 394 | 361 to 252; 320 to 244; 439 to 326 | 329 to 328; 388 to 370; 408 to 373 |
| 457fd8b, asyncio to uvloop | 327 to 296; 355 to 310; 281 to 262 | 270 to 240; 299 to 256; 230 to 211 | 314 to 303; 310 to 279; 352 to 328 |

Receipts have not become more expensive, and uvloop by itself saves 4-13%. Use this method first.

### Where the time goes

I expected our own layers to cost over 150 µs per commit. A sampler on a 0.37 ms timer says otherwise:

| Before this pass, µs per item, including the validators' polls | Commit | Receipt |
|---|---|---|
| Signatures, with their Python wrappers | 104 | 31 |
| aiohttp and asyncio, with the socket calls | about 125 | about 130 |
| Middleware, endpoint table, reading and encoding messages | about 45 | about 60 |
| Checks, proposal, log record and state machine | about 25 | about 75, of which 24 search duplicates |

The validators' 0.4 s polls are 1,000 requests a second in every phase: 0.2-0.3 per commit.

### Each change

Commits per second in alternating runs. Each column is one series. The first three shared their machine
with other work, and the last its host; a signature check took 45-100 µs from one run to the next.

| Variant | Series 1 | Series 2 | Series 3, seven runs | Series 4 |
|---|---|---|---|---|
| Unchanged | 2,380-3,606 | 3,206-4,178 | | 2,655-3,548 |
| uvloop alone | | 3,278-4,708 | | |
| aiofastnet's transports alone | | 3,517-4,365 | | |
| Batches of 64 with one proposal | 3,214-3,482 | | | 2,244-2,741 |
| The same with 1 helper thread | 3,528-4,558 | | | |
| The same with 2 | 2,164-4,018 | | | 2,449-2,619 |
| The same on uvloop | 4,518-5,030 | | 2,735-4,941 | 2,416-3,536 |
| Batches of 256 (chosen) | | | 3,258-5,717 | |
| The same without threads, three runs | | | 2,802-4,104 | |
| The same with receipts signed on threads too | | | 3,016-6,181 | |

Most ranges overlap, so batching and threads are established only together. The commit message's "a third" for
batching came from dividing by the time of a signature check inside the process. That was a mistake:
the probe's time also depends on where in the batch it runs.

- **Threads.** A thread beside the running loop needs the GIL after each 45 µs call, which is the likely
  reason why the second pass gained nothing. The loop now blocks and verifies together with two helpers.
  In isolation, a batch of 64 takes 52 µs per signature on one thread, 31 on two, 29 on three, 33 on four
  and 56 on six. Signing is too short for that: 29, 26, 25, 42 and 54.
- **Other libraries.** OpenSSL verifies in 72 µs and signs in 22, against 45 and 17. conda-forge's libsodium
  equals PyNaCl's. I found no maintained package that verifies a batch in one call without the GIL.
- **uvloop** stays mainly because its transports have no cycle. It never calls a listener's `accept`, so
  servers have their own accept loop. Its timers have a resolution of 1 ms and can fire early.
- **aiohttp's low-level server** took 57-135 µs for an empty handler, against 103-134 with the router and
  our middleware. That is inside the noise, and it would need a second router.
- **granian** was not timed. It owns its sockets, so connections could not be evicted by priority, and the
  coordinator would need a second copy of the request plumbing that storage nodes use.
- **conda-forge's Python 3.11** gave 1,671-4,936 commits and 3,089-5,222 receipts a second, against
  2,417-4,399 and 2,551-3,118 in alternating runs on a loaded machine. That shows no clear difference.

What is left is fewer requests, or a cheaper server than aiohttp. The scripted validators poll their feeds
every 0.4 s in the commit window too, where real ones poll the status, every 4 s at 20,000 commits. The benchmark
keeps that heavier load, so that its figures stay comparable.

### Removing the cycles

`gc.DEBUG_SAVEALL` and the strongly connected components of the garbage showed three cycles:

| Cycle | Garbage | Removal |
|---|---|---|
| asyncio's socket transport and its bound `_read_ready_cb` | 7 objects per connection | uvloop |
| The merge tree's links to parents | the round's reveals | a dictionary of parents |
| The step search and its votes, through a bound method | the task registry | a separate task builder |

Failed connection attempts still leave cycles through their tracebacks, so the collector stays. Samples
now cover 0.1 s, which made the suspension from the seal on unnecessary. The full collection runs only if
the heap has grown by a quarter between rounds, which made the deferral unnecessary.

| Three rounds of 20,000 workers on a loaded machine, one run each | 79095ef | 457fd8b |
|---|---|---|
| Full collections, ms | 523; 608 | none |
| Longest other collection, ms | 157 | 61 |
| Peak memory after each round, MiB | 314; 391; 390 | 321; 383; 420 |

`malloc_trim` still runs in each round, for 9-26 ms. In `benchmarks/soak.py`, the largest coordinator had
69.2 MiB at round 25 and 70.5 MiB at round 125, against 67.8-69.6 before.
