# A parked stream got no answer after its region had moved to another shard

**Finder.** The model tester of the operator's procedures.

**Symptom.** A viewer who had paused past `pause_timeout_s` resumed after the move, and got transient errors for two minutes.

**Cause.** A stream ID names its shard, which had no relay of the region any more. A region does not count its parked streams, so the
operator did not wait for them.

**Fix.** A resume, seek or reconnection ends a parked or suspended stream whose region has a relay in another shard and none left in this
one. The call gets the final 404 `unknown_stream`. Handing the stream to the other shard would need a new ID and a change of every client.

**Test.** `MovedRegionTest`.

**Cost.** That viewer must start a new play. Each such call scans the node table; not measured.
