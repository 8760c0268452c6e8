# Admitted viewers' handshakes first

**Problem.** Until its handshake ends, a failover looks like a play. With 2,000 plays a second, each on a new TLS connection,
failover calls took up to 2.4 s, and [5.6 s under overload](connection-eviction.md#overload).

| Option | Verdict |
|---|---|
| Prefer the addresses of admitted viewers | Fails behind a NAT and at another controller. Kept for clients that resume no sessions, such as those of 0.1.1 |
| A session ticket that only an admitted viewer gets (chosen) | Its key name is a signed hash of the stream ID, which the server verifies in the ClientHello, before any public-key operation. Connections count for each holder, so one ticket cannot occupy the queue |
| Also refuse plays while preferred handshakes are backlogged (chosen) | See below |

## The cost of a handshake

OpenSSL 3.0.19, a P-256 certificate, in memory, microseconds of CPU time. The machine was busy, and repeats differed by up to 45%.

| Variant | Server | Client |
|---|---|---|
| Full, X25519; four runs | 229 to 336 | 531 to 747 |
| Resumed | 242, beside 357 for a full one | 241, beside 739 |
| AES-128 with SHA-256; key exchange with P-256 | 364; 382 | 866; 783 |
| A provider that hides the unused decoders and key types | 253 to 321 | 501 to 663 |

Only resumption gained more than the noise, and a new play cannot use it. A play still costs the controllers 1.1 to 1.3 ms in all,
and the load generator about 1.7 ms.

## Overload

`bench-control --device-connections`: loopback, `byte_scale` 1/16, 8 cores on shared hosts, 2,000 plays a second for 50 s, 50 relays, three relay
kills. Each controller's HTTP threads were pinned to one core. Each row is one run.

| Server | Admitted | Failover call p50, maximum (ms) |
|---|---|---|
| No preference, with the generator that ran out of descriptors | 18,615 | All 1,122 failed |
| Tickets | 40,768 | 5,275, 10,810 |
| Tickets, and plays refused during a backlog | 33,641 | 516, 1,651 |
| The same on another machine | 39,435 | 452, 1,002 |
| The same with each whole controller on one core | 25,091 | 272, 917 |

We expected the tickets to suffice. But locates also took 5.1 s, which is the handshake timeout. Our reading is that the standby
kept forwarding plays, and each admitted viewer then connected to the leader with a ticket, so the preferred queue itself was overloaded.

## Five minutes

`scenarios/control_plane_devices.toml` unchanged, one run in each row. The generator takes about 3.5 cores, so 8 are nearly saturated.

| Cores | Server | Plays admitted; not admitted | Failover call p50, maximum (ms) |
|---|---|---|---|
| 8 | No preference, former generator | 180,182; 420,469 | 1,282 of 1,411 failed |
| 8 | Tickets | 599,128; 1,523 | 397, 843 |
| 8 | Tickets | 537,892; 62,759 | 655, 14,606 |
| 8 | Tickets and refusals | 565,808; 34,843 | 478, 1,471 |
| 8, with 0.1 idle | Tickets and refusals | 152,417; 448,234 | 3,891, 13,028 |
| 32 | Tickets and refusals | 600,573; 78 | 154, 333 |

A later run on 12 cores, while other programs saturated the host's other 20, admitted 599,759 plays and refused 892 as `overloaded`, all within 3 s of
a kill. Its 3,669 failover calls took 273 ms at the median and 708 ms at most, which keeps P5 and misses the 0.5 s target.

On 32 cores, plays outside the faults had a p50 of 9 ms and a p99 of 24 ms, and the 78 got `overloaded` within 3 s of a relay's kill.
The two runs with failovers of over 10 s were not traced. The preference orders only a controller's own work, so it cannot help where the generator or the controller
waits for a CPU.
