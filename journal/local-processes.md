# Running many nodes on one machine

## Problem

`up`, `demo`, `bench` and the tests all run nodes as real processes, up to 400 validators on a
machine. Importing torch and transformers costs about 6 CPU-seconds per interpreter. Nothing may
survive its owner, even after `kill -9`, and a pause or kill must reach a coordinator's etcd child.

## Options

| Option | Result |
|---|---|
| One interpreter per node | Not built. 400 imports cost about 40 CPU-minutes. |
| `multiprocessing` with `fork` | Not built. The owner has threads and an event loop when it restarts a node, and coordinators would inherit torch. |
| `multiprocessing` with `forkserver` | Not built. It has one preload list per owner, so coordinators would inherit torch, and it does not end grandchildren. |
| Two fork servers, with and without torch | Chosen. |

Each node leads a process group. A fork server reads requests from a socket to its owner, and kills
every group when that socket closes. This needs no signal handler in the owner and no Linux-only
call. It fails only if the owner and the fork server are both killed with SIGKILL.

With 400 idle nodes, on a shared 32-core machine at load average 160: the first start took 6.3 s,
the next 400 took 12.1 s, a restart 0.13 s, and closing all of them 3.3 s. An idle node has a PSS of
7.6 MiB.

## A wrong guess: always lower the priority of model processes

Validators and workers first ran at niceness 10, so that they could not starve coordinators. But
then any other busy program starves them ten to one. In a demo on a shared machine, the three rounds
were final 35, 60 and 32 s after their deadlines. Niceness now applies only above 8 model
processes. The gain of this change alone was not isolated: the machine's load changed between runs.
