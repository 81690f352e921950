# After one failed attempt, the whole archive went to other hosts

**Found by** a tester who did not write the code. Ten storage hosts were unreachable for 20 s. Afterwards, three further hosts received the whole archive, and `pool resume` succeeded only after 62-69 s.

**Cause.** The holders were inferred from a ranking with the failed hosts last. After a total cut, the next listing asked only hosts that had never held anything. A follower never cleared these marks.

**Fix.** A listing always includes the first hosts of the ranking and those that had the head in the last listing. If none of the latter has answered, it asks them again. Marks only add hosts and order the writes, and they expire.
`pool resume` now succeeds 6 s after the cut.

**Test.** `test_holders_are_found_again_after_all_hosts_were_unreachable`.
