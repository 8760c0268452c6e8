# Past 64 relays without a controller, running ones counted as down

- **Finder:** a model tester's lead, from reading.
- **Symptom:** In a scripted shard whose 150 relays were cut off from the leader, all but 64 became down, which releases their viewers.
- **Cause:** A command asks the peers about at most 64 silent nodes, and always named the first.
- **Fix:** Successive commands name successive parts of the list.
- **Test:** `ManySilentRelaysTest`.
- **Cost:** None. An idle origin is asked about 700 nodes within the 2 s, so the bug remains past that number.
