# A new leader forgot the start bursts of the former one

- **Finder:** a sweep of the simulation.
- **Symptom:** Half a second after a takeover, a relay's egress held 1% more than its 150 ms of bursts (P1).
- **Cause:** A link's backlog of bursts existed only in the leader's memory.
- **Fix:** A replayed burst of the last 5 s counts as one that has filled the backlogs of its links. Adding the bursts up was rejected: on a standby no node is up, so nothing would drain them.
- **Test:** `StartBurstTest.ANewLeaderCountsTheBurstsOfTheFormerOne`.
- **Cost:** After a takeover, a link grants fewer bursts until its idle rate has carried 150 ms of its capacity.
