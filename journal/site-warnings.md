# Warning about a site whose loss stops the pool

## The problem

A pool in two sites looks redundant. One of them always has a majority of the coordinators, and exactly half of the validators lost also stalls a round.
Only storage nodes had a `site`, so nothing could tell.

## Options

| Where a validator's site comes from | Result |
|---|---|
| The storage site with the shortest round trip, which it already measures | Not built. A validator in a third place is also nearest to some site, so the warning would be false. |
| The address of its connection | Not built. Proxies and NAT hide it. |
| A field of its stake, in the log | Not built. A validator can move, and no rule depends on the site. |
| **`--site`, in its heartbeat** | Nothing is logged. It is repeated every 30 s, for coordinators that restart. |

A coordinator takes the site of a storage node on its host, or its own `site` key. With two known sites and a coordinator in neither, the
warning says that it cannot tell. A validator without `--site` counts as being in a site of its own, so undeclared ones can hide a risk.

`plan` and the coordinators call one function, `list_site_warnings`. For storage it uses the hosts that close a deadline, which is
more than a write quorum: below that, rounds continue only after a repeated window.
