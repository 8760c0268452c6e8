# A crash lost the last token refusals

**Finder.** The project's documents recorded it.

**Symptom.** A controller answered 401 and crashed, and the audit record had no event. Without a quorum, all refusals since its loss were lost.

**Cause.** The events and the sums of repeated refusals waited in memory.

**Fix.** A controller writes each refusal to a file before it replies, and logs what the file holds when it starts. The reply waits for neither
the log nor a sync, since anyone could then occupy the disk, and a 401 would need a quorum. A power loss can thus still lose the last few.
A build that synced before each reply was tried on ext4, with 12 clients that sent no token, in two runs on a busy host. It answered 1,200 to 1,300 of them a
second instead of 2,800 to 3,300, and a viewer's median request took 7 and 15 ms instead of 4 and 5 ms. The sync blocks a thread that serves viewers, so a
slower disk would let anyone delay failovers; it was not kept.

**Test.** `test_token_refusal_survives_a_crash_of_its_controller`; `TokenRefusalSpoolTest` is an expected failure.

**Cost.** One `write` for each refusal; not measured. A new file of version 1. An event has the time at which it is logged.
