# Measuring links

**Problem.** Nothing reports a shaper's change, and under `peak` a 40% drop causes no backlog at all. A
false drop downgrades viewers, so a slow peer or a busy CPU must never look like one.

All runs are `wavelength bench` on a shared 32-core machine with a load average of 40 to 110.

## Design

- **Two rates.** Any shortfall lowers `measured`, which only stops admissions. `limit` changes streams,
  so it needs evidence that this link was the bottleneck. Most doubtful cases then need no decision.
- **One closed loop.** Every 20 ms a probe tops up the padding to its target. A healthy link passes in
  40 ms, and the same loop becomes the measurement when it does not. A separate backlog detector would
  need two samples, about 200 ms, and gain little over a probe every 250 ms, so it was not built.
- **TCP's counters**, read by the monitor's thread for recently written sockets. The media path pays one
  store for each write. Interface counters would miss a remote bottleneck.
- **Origins as sinks.** Probes into relays would measure the relays' spare ingress, and collide there.

Six idle nodes with links of 2 to 10 Gb/s used 0.07 cores in all, probes included.

| Drop at `byte_scale` 1, in Gb/s | Estimates | Detection, s |
|---|---|---|
| Origin egress, 10 to 6, seven runs | 5.97 to 6.02 | 0.33 to 0.52 |
| Relay ingress, 2 to 1.2; egress, 2.5 to 1.5 | 1.202; 1.500 | 0.31 at most |

Ten minutes at full load with 5% slow or vanishing viewers (`byte_scale` 1/16) changed no limit.

## What failed

**False drops of 15-20% on full ingress links** at `byte_scale` 1/16, four in 34 s. We guessed that
bytes waiting behind a lost segment were not counted, and added an estimate of them. Two runs then had
0 and 2 false drops, and real drops still read up to 10% low. The larger cause was the testbed's shaper.
It let packets under 128 bytes bypass its queue, and so reordered the probes' 4-byte headers, which we
infer made TCP retransmit what was queued. With only pure acknowledgements bypassing, three runs had no
false drop and estimates within 3%. We did not run that fix without the first.

**False increases of 12%** on 90 Mb/s links, twice in five runs of 12 links. A remeasurement could pass
in one noisy 40 ms window. It now always takes 300 ms, with half the queue.

**Slow recoveries**, of 11 and 16 s instead of 5. One recovery probe that passed early at a low rate
restarted the hold-down. Now only a probe that leaves a backlog does.
