# A leader that was cut off from one region kept the lead

- **Finder:** the model tester of the core
- **Symptom:** A shard had two regions, and its leader lost the relays of one. The standby reached every node, but did not take over
  in 20 s. All 100 plays and 24 seeks of that region got 503.
- **Cause:** A standby took over only with more than twice the leader's nodes or paths, and ignored regions.
- **Fix:** Each batch states the number of regions whose relays are connected to the leader. A standby takes over if for 3 s it has more
  regions, and at least as many nodes and paths. A leader that lacks a region pauses its appends once a second, so that a claim can succeed.
  The tester's script now gets its first admission after 6.2 s.
- **Still open:** That misses the 1.5 s of a leader's failure, and so does a leader that is cut off from all relays (4.7 s). A silent connection
  closes after 3 s, and the controllers can notice a relay's failure 3 s apart. A shorter timeout would cause a takeover after such failures.
- **Test:** `region_takeover_test.cc`. Its last case is the expected failure.
- **Cost:** One field in each batch. While a region has no relay, the pauses delay a decision by up to 25 ms and two appends.
