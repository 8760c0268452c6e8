# Separate machines

The local testbed has no propagation delay, no random loss and no TLS, and control traffic bypasses
its shapers. Each of these hid a defect.

## Setup

Virtual machines with 1,500-byte packets, configured by `wavelength init --scenario` with TLS. Nodes
ran as an unprivileged user, without systemd. Stores, controllers and origins were in one site, and
relays and viewers in another, with a 20 ms round trip and 0.1% loss each way between them. Traffic
crossed tunnels that used the machines' own cores, and the processors' speeds may differ twofold, so
these runs test promises and not speed. `byte_scale` was 1, and demand exceeded capacity.

| Machines | Stores, controllers | Origins | Relays | Load machines | Playing viewers |
|---|---|---|---|---|---|
| 13 | 3, 2 | 3 of 200 Mb/s | 4 of 100 Mb/s | 1 | 110 |
| 50 | 3, 2 | 12 of 300 Mb/s | 24 of 130 Mb/s, in 2 regions | 9 | 1,050 |

- **A** (190 s). Power loss, which drops unsynced writes, of a relay, an origin, each controller and
  a store. A full partition of one node of each role; one-way partitions of a relay and a controller;
  a relay cut off from only the controllers, the viewers or the origins.
- **B** (150 s). Clocks of seven nodes of all roles moved by +3,600 or -600 s, with paused
  controllers. Full disks on a store, a controller and an origin. An origin capped to 180 Mb/s, and
  a relay to 80 Mb/s each way.
- **C** (75 s). An ingest of a generated 20 s H.264 clip; 0.1 s after it returns, a 6 s power loss
  of all 41 nodes.

## Runs

| Run | Machines | Faults | Change before it | Violations |
|---|---|---|---|---|
| 1 | 13 | None | (BBR, by accident) | 0 |
| 2 | 13 | Part of A, an origin capped by 70%, then all nodes off | | 1 stall after the cap; 189 in the outage; 1 from clock drift |
| 3, 4 | 13 | None | CUBIC | 135; 219 stalls and 129 from clock drift |
| 5 | 13 | None | BBR to distant nodes | 2 from clock drift |
| 6 | 50 | A | Clock tolerance; return to a restarted relay | 5 stalls |
| 7 | 50 | B, with only the standby paused | | 4 stalls |
| 8 | 50 | B | BBR restarts | Relay cap: 1 stall; cleared in 2.4 and 3.8 s |
| 9 | 50 | C | | No recovery; about 1,200 admissions released |
| 10 | 50 | C | Handshake queue | 970 stalls and 696 late failovers in the outage; nothing lost |
| 11 | 50 | B | | Relay cap: 2 stalls; 2 suspensions; cleared in 1.9 s |
| 12 | 50 | A | | 0 |
| 13 | 50 | B, without TLS | BBR for commands | Relay cap: 2 stalls; cleared in 0.61 s. 2 stalls without a fault |

Other changes to the code also arrived between the runs. Run 12 had 445 failovers of at most 1.63 s,
5 stalls within 3 s of a failure, and admission outages of at most 0.70 s. Decisions took 32-38 ms at
the median. Their p99 was 102-133 ms in B and 353 ms in run 12, against a local target of 25 ms:
the viewer's request and the relay's confirmation each take a round trip. The p99 of startups was
0.90-0.99 s in B and 1.46 s in run 12. Every cap was detected within 0.71 s, and no drop was false.

## Congestion control

**CUBIC is limited by loss.** Run 1 passed only because the kernel's default was BBR and it refused
CUBIC to an unprivileged user. With Debian's default, the Mathis formula gives a connection about
22 Mb/s, and a relay has one to each origin. Probes use several connections, so they saw a full link.
Parallel connections were not tried: a gigabit would need about 50. Connections with a round trip of
2 ms or more now use BBR; nearer ones keep CUBIC, with which a drop shows sooner.

**BBR forgets.** The stalls of run 6 were all in the first second of a playback. The first guess was
retransmission timeouts, and the second BBR's 200 ms round-trip probes. Logging `tcp_info` beside slow
reads showed 1 timeout and 154 probes in 2,560 cases. In the slowest, the pacing rate had fallen to
0-12 Mb/s between bursts. An origin now restarts BBR on a drained connection every 250 ms:

| Reads slower than, in 86 s | 130 ms | 200 ms | 300 ms | 500 ms | Slowest |
|---|---|---|---|---|---|
| Run 7 | 2,560 | 1,526 | 729 | 278 | 1.34 s |
| Run 8 | 256 | 135 | 20 | 2 | 0.52 s |

A new stream has 0.3-0.5 s of guard time, so the remaining tail can still stall one. The cause of
the two stalls without a fault in run 13 was not traced, and is probably another: both streams were
over 30 s old, and had been upgraded to the top rendition 24-25 s earlier.

**Commands share the congested link.** In run 11 the leader's connection to the capped relay had a
window of 3-7 segments and an 85 ms round trip. 45 KB of plans took 1 s, far past the 400 ms for an
acknowledgement, so in run 8 only moves to other relays had succeeded.
With BBR on those connections too, run 13 cleared the overcommitment in 0.61 s and suspended nobody.
That is one run, and it also lacked TLS. Its first egress estimate was 91 Mb/s and its second 56, for a
true 74. In each of the four runs, one or two streams stalled during the relay's cap; this is open.
The origin's cap stalled nobody in the last three.

## Power loss of all nodes

The log and the clip survived in both runs; all 500 frames played.

**Every relay had failed.** In run 2 each client named its relay as failed, so the planner moved it
into backup capacity that covers one relay. About a quarter waited up to 20 s more, at the lowest
rendition. A stream now returns to a relay that has restarted. (A fix to the joins shortened such
startups at the same time.) In run 10, 1,051 streams reconnected and 9 failed over.

**TLS handshakes collapsed the controllers.** In run 9 a leader existed 2 s after the restart, but
almost no call reached it, and 9 s later it released the streams as vanished. The first guess was
retries saturating the core. A repetition under `perf` showed 76% of the time in libcrypto, 3% in
the core, and 900-1,500 connections that their clients had already closed. Each iteration of an event
loop ran every pending handshake, so no request finished within the client's 2 s, and each retry added
a handshake. A loop now starts one handshake in each iteration, newest first, and skips closed
connections. Overload also postpones vanishing. In run 10, 98% of the stalls that ended did so within
6.5 s of the restart and the last after 14 s. The time grows with the number of viewers.

## Zero-copy sending

Run 13 went without TLS to exercise it, but the nine relays that were read had sent 0 of 15.8 GB that
way. Probably the tunnel device makes the kernel copy the locality probe, so the relay takes each
viewer for local. That path thus remains untested on a real device. No run had a corrupt byte.

## The checker

Unsynchronized clocks drifted enough in ten minutes that admissions seemed to precede their records.
From run 6 the clocks were set before each run; after run 6 they differed by at most 4 ms, and `check`
got `--max-clock-offset-ms 5`. `check` knows only the scenario's titles, so it reports a play of an
ingested title as an unrecorded change.
