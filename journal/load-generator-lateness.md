# Stalls that the load generator caused

**Problem.** In 11 ten-relay cases of the drop matrix on `regional` and `rural`, up to 194 viewers stalled during the ramp, before
any fault. The ramps have 412 plays a second, or 6,600 in `idle_drop`.

The slower ramp had no stall in five runs, but left only 1 to 2 of 8 cores idle, and the hosts took up to 1.7. Confining a run to fewer cores reproduced the stalls.
The delay lines were then at most 65 ms late. Each load process now records how late its own thread runs, and that was 1 to 4 s around the
stalls. The thread that read the media also ran two TLS handshakes for each play, which real viewers run on their own devices.

More processes do not help: `idle_drop` already had 17, and they compete with the relays. Handshakes now have two threads of their own. That of viewers who are
not yet admitted has the lowest CPU priority, so a saturated machine delays plays, whose latency still counts from their scheduled time.

Seed 7, `byte_scale` 1/16, TLS, virtual machines on shared hosts, one run in each cell. Other changes landed between the two columns.

| Case | Cores | Before: stalls; lateness, ms | After |
|---|---|---|---|
| `egress10_idle_drop`, `rural` | 8 | 27; 1,907 | 0; 312 |
| `egress10_idle_drop`, `regional` | 8 | 18; 1,092 | 0; 559 |
| `ingress10_idle_drop`, `rural` | 8 | 46; 1,614 | 0; 867 |
| `ingress10_idle_drop`, `regional` | 8 | 74; 1,395 | 0; 185 |
| `egress10_drop`, `rural` | 5 | 39; 1,818 | 0; 394 |
| `egress10_drop`, `rural` | 4 | 107; 3,082 | 0; 1,233 |
| `ingress10_drop_512k`, `rural` | 5 | 659; 4,119 | 23; 356 |

In 16 further ten-relay runs none stalled during the ramp. Three on `regional` stalled later: 659 and 133 times while the host took up to 2.4 cores and the
delay lines were over 120 ms late, and twice while another benchmark overlapped by mistake. A saturated machine still makes the media thread late.

## The main job's regression

Decision p99 rose from 8 ms in 0.1.1 to 27 ms, and the relays' CPU time by a fifth. A third of the main job on 8 cores (`ideal`, `byte_scale` 1) shows the second: 0.65 and 0.70
cores against 0.80 twice. The probe threads went from under 1% of the samples to over 2.3%.

| Variant, two runs each | Origin cores | Relay cores |
|---|---|---|
| Unchanged | 0.49, 0.55 | 0.89, 0.93 |
| No path probes | 0.38, 0.34 | 0.84, 0.77 |
| The shapers and initial window of 0.1.1 | 0.55, 0.47 | 0.89, 0.80 |

Decision p99 varied between 16 and 55 ms on those machines whatever the variant.

So the whole job ran for 25 s on 32 cores, once for each variant. We expected replies to queue behind the probes' padding, which was wrong.

| Variant | Decision p99, ms | Origin cores | Relay cores |
|---|---|---|---|
| Unchanged | 26.2 | 1.25 | 2.50 |
| No path probes | 27.3 | 1.07 | 2.48 |
| The shapers and initial window of 0.1.1 | 25.8 | 1.31 | 2.47 |
| Control traffic bypasses the shapers | 35.8 | 1.26 | 2.60 |

Path probes explain part of the origins' increase. The relays' increase is unexplained.

In every variant, the slow decisions came in groups of about ten, in seconds 0 to 3, 5, 7, 11 and 15. By calculation, the controller or a load process then passes
a power of two of descriptors, now that each viewer has its own connections. Linux waits for an RCU grace period when it doubles the
descriptor table of a process with several threads.
