# Reads across a cut between sites

Two sites lose the route between them, and both still reach the coordinators. Every node sends heartbeats, so none is down. Each side has a
write quorum and acknowledges reveals, and a sum has one copy. The round [waited for the route](bugs/site-cut-with-validators.md).

| Option | Result |
|---|---|
| Require a copy at a second site | Tried earlier: no reveal was acknowledged. |
| Count one side as down | Not built. The reveals that only it holds are acknowledged, so the round could only be partial. |
| Relay through a third site's storage | Not built. It does nothing for two sites, and would be a second mechanism. |
| Relay all requests through the coordinators | Not built. Two copies of every update would share the links of the log. |
| **Relay only reads** | Copies stay on their side and are repaired later. With a third site, updates have a holder there, so mostly sums cross. |

## When a client uses the relay

An overloaded node is as silent as a cut one, and relaying its reads would move the overload to the log. The client therefore tests what matters,
that the relay helps (`client/routes.py`). After 0.5 s without a response, it sends a direct probe. The node is *cut off* if it answers three probes through
a coordinator, 0.25 s apart, and meanwhile no direct request at all. The first of those answers starts the same check for the rest of its site.

Running requests are then interrupted: reads are repeated through that coordinator, and writes fail, so that they go to other nodes. Any direct response ends the state.
The routing is in the transport, so validators, joins and the relay tree need no code for it.

A failed TCP connection was the other candidate for the evidence. It would misjudge every client behind an HTTP proxy, and would not show which coordinator can help.

Only staked keys and storage tokens may use the relay, 64 requests at a time each, and it forwards no token. A relay that its client does not read holds 1 MiB for 60 s,
so 32 keys could hold all 2,048 and 2 GiB. Beyond 256 running relays, each client therefore gets only 4. Storage nodes log the peers
from which they are cut off. No rule uses that; it lets the alerts name the sites instead of the validators.

## Wrong guess

That a probe through a coordinator answers within 1 s. On a machine without spare CPU time it often did not, the check then waited 3 s for its direct probe, and most
routes took 5-7 s to find. A late answer also dropped a working route. The coordinators are now asked 0.5 s apart without cancelling one another, and only a direct response or
the log's verdict that the node is down ends a route.

## A site that is smaller than a write quorum

Its nodes stamp reveals that they cannot copy. The workers repeat them on the other side, often after the deadline, and the stamp could not follow: it needed a peer's token, which
the relay does not forward. Stamps now have a route of their own, which answers only to the digest of the signed reveal. Carrying them in heartbeats was not built: every status would have had to list them.

With two hosts per site, one site cut off and the leader dropped 2 s before the deadline, on three cores:

| | Last worker has the model, s | Honest reveals lost |
|---|---|---|
| Before, 12 keys | 20.8 | 3 of 9 |
| After, 12 keys | 1.6 | 0 |
| After, 24 keys | 3.7, 3.6 | 0 |

The storage path was rewritten between the first row and the others, and workers choose their homes at random. In both runs with 24 keys, reveals reached the other side after the deadline
and counted. Two further runs shared those cores, and moved their commit deadlines before the fault; they lost no reveal either.

## Not solved

- With only two sites, and a cut for a whole round, about half of the validators' downloads cross the coordinators' links.
- A cut-off site with fewer hosts than a write quorum depends on its workers to repeat their reveals. For one that does not, the seal waits 20 s.
- A validator that reaches no storage node cannot upload its sums. They go to other validators, as for any that is slow.
