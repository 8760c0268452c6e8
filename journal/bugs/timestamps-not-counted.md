# A relay's own timestamps were taken for lost capacity

- **Finder:** the model developer of the network, in the fault matrix; for the ingress, the model tester of that fix
- **Symptom:** On `rural` and an idle host, relays lowered the limit of a healthy 25 Mb/s egress by 3 to 8% in 34 of 36 runs.
  A 9.4 Mb/s ingress lost 5 to 11% on any network.
- **Cause:** The meters counted 97.2% of what crossed the shaper, which is at the edge of the 3% slack. Nearly half of the rest
  was the timestamps that measure queueing delay.
- **Fix:** The timestamps count as padding of both links. Retransmissions, handshakes and read requests remain in the slack.
- **Test:** `DelayProbeTest.TheTimestampsCountAsTrafficOfEachLink`. `bench scenarios/saturated.toml --network rural` had 2 and 3
  false limits in two runs before, and none in three runs after.
- **Cost:** About eight more system calls for each sample.
