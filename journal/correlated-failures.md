# Relays and origins that fail together

## Problem

When 10 of 20 full relays failed, 487 viewers stalled for up to 67 s while 596 kept the top rendition. A failover made other streams shed load only
if its backup was up. A client whose backup was silent too waited 1.2 s before it called a controller. A stream whose two origins were silent moved only once they were down.

## Design

The floors on a link are at most 54% of it, so the survivors of a 40% loss can always carry them. No reservation is needed for that, only shedding.

- Every failover that cannot stay on its relay gets the `forced_*` options, on any relay whose floors fit. A cached stream tries its backup's copy, and then an origin.
- A suspended or parked stream is still not forced. It has waited while others are at their floors, and precedes their upgrades.
- A client cannot tell a dead relay from a busy one by silence, and prompt hedges at controllers caused the collapse at the full size. A completed TLS handshake
  tells them apart, so only a failover without one hedges promptly.

## Measurements

`simulate` on `regional`, seed 1, `byte_scale` 1/16: 20 relays of 300 Mb/s, full with about 2,300 viewers.

| Fault | Before | After |
|---|---|---|
| 10 relays killed | 487 stalls; longest failover 66.6 s | No stall; 0.54 s; 2,133 downgrades |
| 5 relays lose power | 33 stalls of up to 8 s, at 0.3.0 | No violation; 1.99 s; one stall within P5's bound |
| 10 relays lose power | Not run | No stall; 2.12 s |
| 3 of 12 full origins lose power, declared as a site | Not run | No stall |
| The same, undeclared | Not run | 8 stalls, and none with four replicas. So those titles presumably lost all three |

`bench` with 5 of 10 relays killed and 560 viewers **missed the bound**: 85 stalls, and the longest failover took 4.4 s, where `simulate` has 0.39 s. The whole cluster had three
cores, for which seven threads waited on average, and a build that was only partly optimized. Log batches were 0.4 to 0.6 s apart during the failovers, so the leader's planning time was probably the limit.
A second run, on a later build and with three threads waiting, took at most 1.8 s, and had 8 violations that were not traced.

`simulate --faults correlated` found the rest. The changes were added in this order:

| Build | Failed seeds |
|---|---|
| Forced failovers, and prompt hedges without a handshake | 16 of 300 |
| Streams leave two unreachable origins, and a failover's first hedge counts from the unanswered heartbeat | 4 of those 16 |
| The three client rules below, with late queue replies excused (2 of the 4) | 0 of 400 |

## What failed

| First version | Effect | Now |
|---|---|---|
| A TCP handshake counted as proof of life | The kernel of a paused relay completes it | Only TLS counts. Without TLS, a hedge is cheap |
| The locate always began at the backup | It ignored the relay that had just answered the heartbeat | It begins there |
| The hedge delay used the measured round trip | One slow response made it about 1 s | It uses at most 60 ms |
| A forced change of origin took the first candidate | That was the unreachable backup | Origins that are up come first |
| 10 relays lose power, with the media's measurement | 91 stalls on two relays, whose ingress had over 1 s of queue | Origins send no padding to a relay with a backlog |

## Remaining steps

1. Half of the relays in `bench`: see [the leader during large events](leader-under-large-events.md).
2. A queue poll that meets a paused relay and a paused leader is answered 1.1 s late.
3. The viewer page has no prompt hedges. It reaches a fallback relay only after its backup's health check fails.
4. The full size has not run. `IsOverdueFailover` and the spare of an urgent change know only the last relay that failed.
