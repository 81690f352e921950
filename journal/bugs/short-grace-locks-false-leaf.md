# Colluders locked a false leaf while its honest members worked through a backlog

- **Found by:** the [independent check of certification](../certification-check.md), before the release.
- **How it showed:** Four of a committee's seven members collude, and report at once. Their workers reveal that committee's updates at the deadline, which keeps the honest members busy,
  and one update each for some other committees, which gives the wave three quarters of its reports. The scheduler then draws five replacements. If three collude, the leaf has seven
  reporters and locks 300 ms later, before any honest member or backup has finished. Nobody is paused. With 60 validators, 45 updates in the leaf and 5 s per evaluation, false scores
  became final in three of three simulated rounds with such a draw, and in one of three with 14 updates. With 1 s per evaluation, none did.
- **Why it matters:** 15% colluders get such a draw for about one committee in 2,000, against the stated risk of 1e-5. They see their four seats before the reveals.
- **Cause:** A leaf with `committee_size` reporters waited for no backlog. That treated slow members as randomly paused, but an attacker chooses who is slow, and wins every race for the seven reports.
- **Fix:** Only a lead of `committee_size` in a prefix of the draw, or a majority of all validators, ends the wait for a backlog. As in a vote, timing cannot raise that risk: (0.15 / 0.85)^7 = 5e-6.
- **Failed attempt:** Requiring the lead for every shortened grace period raised the delay by silent colluders from 0.62 s to 1.02 s (40 validators, 20 workers). Seven reporters without
  a lead therefore still wait only one `grace_ms` after the backlogs. The largest delay is 0.62 s again, with 20 and with 2,000 workers.
- **Test:** `tests/protocol/test_overloaded_leaf.py`.
