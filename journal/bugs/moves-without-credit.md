# Three faults of one node still lose an upload that needs most of the window

- **Found by:** a tester who did not write the code, with real workers and three nodes.
- **How it showed:** Uploads of 17-25 s that would have ended by send-by moved to another node, began again without [credit](../upload-clocks.md), and were late.

  | Fault of the first node | Why the next credits nothing |
  |---|---|
  | Only workers cannot reach it | To its peers and the log, it is healthy. |
  | Its link slows to 60% of what its uploads need | The same, and it takes the upload for one that is behind schedule. |
  | It goes silent in the upload's first 3 s | The first probe brings the proof. The worker leaves after 6 s, and the margin is 5 s. |

- **Status:** Open. Tests in `tests/client/test_simulated_uploads.py` and `tests/storage/test_upload_queue.py` are expected to fail.
  Crediting such moves without evidence would give every late sender a second window. In the first two cases, the next node could instead fetch the received bytes
  from the first, so that the worker resumes and loses only the time to detect the fault. In the third, the worker could ask for its proof at once.
