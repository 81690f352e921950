# Packing updates

## The problem

An update crosses a link four times and is fsynced three times. At 40 MB, links and disks set the number of machines; on the test machines, a link also costs 6 ms of CPU time per MB.
Trained updates of both sizes have 10.3 bits of entropy per 16-bit value.

## Where to pack

| Option | Result |
|---|---|
| A transfer encoding | Not built. Every hop unpacks to hash, disks gain nothing, and a resumed upload has two offsets. |
| A second representation in the store, under the plain digest | Not built. Scrub, ranges, repair and the archive would all need it. |
| **The worker packs before its commit** | Digest and size are those of the packed file, so storage treats it like any blob. Only the receiver and the summing validator unpack it. |

The cost: a program that opened other workers' updates with safetensors must learn the format. Plain files remain valid.
A packed size does not show the number of row gains, so the signed reveal states it, and is refused before its body if that is not the commit's.
Checksum and sketch are those of the values, so repacking changes neither.

## Which format

Three trained updates of 2.2 and 40 MB. Low bytes are incompressible, so they stay as they are.

| High bytes | Size | Pack, ms per 2.2 MB | Unpack |
|---|---|---|---|
| zstd level 1 | 0.672-0.674 | 7.8-8.4 | 2.0 |
| zstd with almost only its Huffman stage | 0.653-0.657 | 5.0-5.5 | 1.3-1.4 |
| **Bit planes, with one width per 64 values** | **0.698** (one update) | 0.9, in the first layout | **0.56** |

I had chosen zstd, and announced it. But the file is untrusted input to consensus, and I could not rule out that two versions or processors disagree on a damaged frame.
Storage would then log an update that some validator cannot sum. Bit planes have one validity rule, bounded output, and a decoder of twelve lines in the independent checker.
They cost 7% more bytes. A first layout, with consecutive values in consecutive bits, took 0.9-7 ms to unpack; the chosen one moves eight values per operation.

## Result

In a run with real training and attackers, stored updates had 1.56 MB instead of 2.21. [Storage's CPU time](one-pass-storage.md#results) has the rows with and without packing.
That run also found the one reader that bypassed `decode_update`: `verify` crashed on an audit's target. No test had used an update large enough to be packed.
