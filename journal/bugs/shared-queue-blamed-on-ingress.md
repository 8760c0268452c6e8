# A full shared link was taken for a deep drop of relay ingress links

- **Finder:** the model tester of request histories.
- **Symptom:** With full relay egress and a full shared link, the limits of healthy ingress links fell to 4 to 48% of their rates, and streams were suspended.
- **Cause:** Full relays grant no padding, so an ingress probe had only padding from origins. That waited at the shared link, and the relay took the backlog for its own.
- **Fix:** A relay also measures the one-way delay from two other relays. A queue of its ingress delays all peers alike, so a sample in which the origins' delay exceeds twice the
  relays' by 10 ms does not count as saturated. It can still lower `measured`. That alone failed in 3 of 3 runs, because the
  peers' own probes kept 50 ms of queue on their full egress. So a peer that also sees a queue from the origins reports its egress delay, which is discounted.
- **Test:** `LinkEstimatorTest.AQueueThatSparesOtherRelaysLowersOnlyTheMeasuredRate` and `DelayProbeTest.DiscountsTheQueue...`.
- **Cost:** Two more connections for each relay, with 128 bytes each way for each sample. A relay that reaches no other relay has no such evidence.
