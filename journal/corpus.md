# Splitting a corpus

**Problem.** A worker who can read held-out text can train on it and earn without helping. So no
held-out document may be in the public training file, now or after any later addition. The most
common first input is a single large text file, which has only one document to split.

| Question | Options | Choice |
|---|---|---|
| Unit of the split | whole files; paragraphs; fixed-length pieces; content-defined sections | Files, and sections above 32,768 characters. One file cannot be split at all; paragraphs cut code into fragments; fixed-length pieces of a repeated passage differ whenever its offset does. A section starts at a line whose CRC is small, so a copy with a new title gives the same sections from the second on. |
| Which documents are held out | a threshold on a keyed hash; the lowest keyed hashes up to a token count | The second. With a few hundred documents of uneven length, a threshold can miss the three batches that a pool needs to start. It costs a second pass, over tokens spooled to disk. |
| Later additions | rely on a stable hash threshold; store fingerprints | Store 8 bytes per document. A threshold moves a document to the other side as soon as `--held-out-percent` changes. |
| An interrupted addition | discard the segment; finish it | Finish it. Its training file may already be public, and splitting again together with other files could hold those documents out. |

These were decided by argument; only the chosen options were built.

**Corrections.** Sections at first applied to text files only, so the same long text in a JSONL record
was not recognized as a duplicate. Additions were first to be checked against the segments in the latest
round's opening, which omits a segment added from another directory since then; the coordinator now
serves the logged list.

**Cost.** With SmolLM2's tokenizer on one core of a shared AMD EPYC machine, in one run each: 20 MB in
20,000 records took 8.3 CPU-seconds and 472 MiB; 100 MB in 100,000 records took 44 CPU-seconds and
631 MiB, including imports and the mapped spool. For the `tiny` preset, the goal of one second per
pool was missed: 1.1 s of tokenizing and 1.4 s of calibration, and 5.5 s in all on a process's
first call.

**Limit.** Near-duplicates are not found. Two batches can hold sequences of the same document.
