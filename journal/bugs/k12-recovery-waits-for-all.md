# After a majority restarts, the recovery waits for every coordinator

- **Found by:** a review of the code.
- **How it shows:** Two of three coordinators restart while the third is down, and the pool waits until it runs.
- **Why it is no bug:** A coordinator cannot tell that its disk was rolled back. The two may be one rolled-back disk and one lagging member, while only the third has the last acknowledged writes. That is within the fault model, so continuing could lose rewards. Waiting only delays a round.
- **What the operator does:** Start the missing coordinator, with an empty disk if it was destroyed, or replace it at a new address.
- **Option not taken:** Letting `accept-data-loss` admit a mere majority would be a second way to do what an empty disk does.
- **Test:** `tests/replication/test_supervisor.py::test_damaged_and_lagging_members_wait_for_the_leader`
