# `verify` accepted an old audit as a new one

- **Found by:** a tester who did not write the code. The variants below came from reading, and were then simulated.
- **How it showed:** The operator copied round 2's passed audit into round 4, and vested a false update of round 3 with it. `verify --first-round 1` printed "verified".
  A copied failure forfeited later honest pay in the same way. A waiver of any amount, for any key, let that key's next pass vest anything.
- **Cause:** `verify` checked an audit's signatures, and separately that some tranche had the vested amount. Nothing tied the two together.
- **Fix:** An audit covers only pay from before the round that drew its auditors, and that round is bound to the signed replays by `state_seed`.
  - The audited update must belong to that pay, and the draw must follow the account's previous pass. This holds for passes, failures, claims and waivers.
  - After a waiver, a pass vests at most what was pending before its draw.
  - Every counted replay must match the others. A dissenting one used to add to the lead.
  - A restore used to excuse a lower release of every later claim. It now excuses only keys that had a claim at that time, until they have none.
- **Rejected:** A set of all counted reports. It grows by thousands per round, and misses an audit that the operator withholds and uses later.
- **Its cost:** None for a pool. Version 5's records get the same checks. Of 120 random histories from release 0.5.0 and 240 from version 6, none was refused.
- **Test:** `tests/operations/test_forged_audits.py`.
