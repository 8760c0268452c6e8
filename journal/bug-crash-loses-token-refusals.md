# A crash lost the last token refusals

**Finder.** The project's documents recorded it.

**Symptom.** A controller answered 401 and crashed, and the audit record had no event. Without a quorum, all refusals since its loss were lost.

**Cause.** The events and the sums of repeated refusals waited in memory.

**Fix.** A controller writes each refusal to a file before it replies, and logs what the file holds when it starts. The reply waits for neither
the log nor a sync, since anyone could then occupy the disk, and a 401 would need a quorum. A power loss can thus still lose the last few.

**Test.** `test_token_refusal_survives_a_crash_of_its_controller`.

**Cost.** One `write` for each refusal; not measured. A new file of version 1. An event has the time at which it is logged.
