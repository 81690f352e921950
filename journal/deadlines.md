# One extension rule

**Problem.** Version 1 had six causes of extension (see [extensions](extensions.md)). A storage node that
died 0.5 s before the deadline reopened a window that clients had seen close, and 10 of 10 late reveals
were paid. At full scale, a crash cost 5 s of extension, in the name of a node that had not failed.

**Decision.** The time for a retry is published in advance, as the margin between the send-by time and the
deadline, so no fault has to grant it afterwards. Only an outage that is longer than that margin, and began
by the send-by time, stops the countdown. Only time before the current deadline is examined, so a closed
window cannot reopen; a property test checks this over random faults.

**Cost.** A reveal sent after the send-by time is lost if its node fails. The standard worker sends earlier.

**The seal.** Waiting for no down node is fastest, but overloaded coordinators made many healthy nodes look
down in version 1's large runs, while they held timely reveals. Waiting for any two cost 20 s whenever two
had really crashed. The seal now waits only for `replica_count` or more, which is beyond the faults that
storage is designed to tolerate.

**Copies.** Three copies at the acknowledgement would stop a pool of three storage nodes on the loss of one.
The write quorum is therefore the smaller of `replica_count` and a majority of the nodes.
