# Choosing a home, and returning to it

Nine bugs had one cause: a worker's view of the nodes only got worse. It learned of down nodes only from its home, put a failed node last for good, changed the site only
after a first timeout, and sized its polls by a deadline that early closing replaces. Each had been a reasonable answer to one fault.

## The rule

`client/node_order.py` has it, without I/O.

1. **The preference is fixed:** sites by their first measured latency, and within a site a private random order. Failures and the log's lists only skip nodes.
2. **A request alternates between the sites,** and each site has its own doubling timeout. After all live nodes, or six, have failed, it asks a coordinator for the
   signed publication and the nodes, and tries one node that counts as down.
3. **Before each reservation, a worker probes the nodes that it prefers to its home,** and returns when one answers. At its preferred node, it sends nothing.
4. **No wait outlasts the next cutoff.** With early closing, a poll and its timeout take half of it.

## Options

| Option | Why not |
|---|---|
| Race all sites in every round | Up to six handshakes per worker, at the opening, when all workers reserve. |
| Race again when a site recovers | The remote home has a warm connection, and the own site is busy with returning workers, so it could lose again, for good. A recorded latency cannot. |
| Return without a probe | A site that only this worker cannot reach would cost a timeout of each cutoff. |
| Ask a coordinator after every failure | In an overload of storage, 20,000 workers would open connections to three coordinators. Any node's answer has the same lists. |
| Hedge a reservation like a commit | Up to seven copies, just when the log is slow. |

These were rejected by reasoning, and not built.

## What it costs

- A poll lasts 9 s instead of 30 s with the default windows, and 1 s with a cutoff of 5 s. That is about 2,200 small requests per second from 20,000 waiting workers, spread over all nodes.
- The first successor is now in another site. A hedged download crosses sites, and a worker whose home fails stays in another site until the next opening.
- A worker that is not at its preferred node delays its reservation by one probe, at most 0.25 s.

A worker also returns to a node that it left as slow, unless the log lists it as slow. That node [refers reveals](load-balancing.md) for as long as it lags.
