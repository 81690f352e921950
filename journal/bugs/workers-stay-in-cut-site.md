# After one slow answer, a worker tried every node of a lost site

- **Found by:** a large run with a lost site, and then a tester.
- **How it showed:** 24 workers of a healthy site stayed in a cut site for 90 s, and missed the next cutoff.
- **Cause:** Only the first timeout changed the site, each doubled the next, and the poll that stayed open was the dead node's.
- **Fix:** By [one rule](../choosing-homes.md), attempts alternate between the sites. Each site has its own timeout, and its own open poll.
- **Tests:** `tests/client/test_node_order.py`.
