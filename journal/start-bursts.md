# A short startup

**Problem.** Every play and seek waited 0.8 s plus its guard margin, even on an idle network. In that time the schedule sends
about 1 s of video, which [a young stream needs](startup-stalls.md). A link of 150 Mb/s carries those 300 kB in 17 ms.

## Designs

| Design | Result |
|---|---|
| Join with a shorter delay, and reserve the burst's peak rate as for any segment | An earlier prototype carried 342 viewers instead of 380, and its p99 stayed at 838 ms |
| The same, with the first 2 s reserved as bytes in each slot | That prototype carried 374, with 30% more downgrades. Nothing bounds the bursts within a slot, and playback starts with less video |
| Keep the schedule, start its clock late, and send the skipped bytes at once (chosen) | No rate in the ledger rises, and the guard time during playback is the same |

A burst is reserved in bytes, in a leaky bucket for each link. The schedules' rates sum to at most the measured capacity, and the
bucket holds at most 150 ms of it. Only the rate that is measured and not reserved drains it. On a full relay that is mostly the
spare, which is idle until a failure. A burst needs no backup: an undelivered one is the schedule 0.7 s late.

The bucket counts a burst when it is planned. A viewer can connect 0.5 s later, so the real backlog can exceed the bound by what the idle
rate carries in that time. A new leader starts with empty buckets. The delay does not model loss, except through a margin
that a stall has raised; the client waits instead.

We did not add the burst to the ledger's slots. On a full link the next slots are the binding ones, so the marginal play or seek
would lose its burst or its rendition.

## The client waits for the whole burst

The start lead of 0.4 to 0.6 s would be there one or two round trips sooner. But new connections at times got only 2 to 5 Mb/s for a
second, which would stall a demanding scene. With the whole burst, the client holds what the paced schedule gave it.

We first gave bursts to every client. The black-box client, which plays at the stated time as 0.1.1 does, then missed its first
frames in 4 of 8 tests, by up to 0.25 s, although we stated 0.1 s more than we planned. So a client now asks with `awaits_burst=1`.

## What the tests found

- A drop could not extend the startup of a viewer that was about to connect, and suspended it. `cancel_burst` now precedes that.
- The checker rejected the planner's bucket in about one of 8 seeds. Most were the checker's error: it drained at the load after
  later admissions. But the planner also applied its present idle rate to the past, and counted held capacity as idle.
- A link with no idle rate took no burst, but a shared link's measured rate at times trails its load between two probes. Exempting shared
  links took the simulated seek p99 from 950 to 336 ms on `ideal`, and from 1,076 to 828 ms on `regional`.

## Each change alone

All runs use TLS, real traces at 2 Mb/s, 4 MiB buffers, `byte_scale` 1 and relays of 150 Mb/s. Each figure is one run.

With 8 relays whose reservations and spare take 95% of their goodput, 740 plays in 70 s, and 60 seeks an hour for each viewer:

| Startup p50, p99; seek p50, p99, in ms | `ideal` | `regional` | `rural` |
|---|---|---|---|
| Simulated, paced | 845, 1,000; 893, 1,043 | 1,082, 1,352; 1,120, 1,511 | 1,570, 1,990; 1,530, 2,079 |
| Simulated, with bursts | 140, 349; 173, 396 | 441, 794; 514, 839 | 978, 1,547; 1,017, 1,460 |
| `bench` on a busy machine, with bursts | 308, 1,190; 476, 1,448 | 594, 1,430; 744, 1,523 | |
| The same on a later build, whose connections start with Reno | 190, 556; 280, 1,049 | 479, 965; 538, 1,240 | |
| `a30837c`, which also needs no locate; its delay lines ran up to 41 and 122 ms late | | 456, 1,205; 444, 1,313 | 999, 2,008; 843, 2,833 |

None of these runs had a violation. An earlier one on `regional`, before `e1ab167` restarted BBR behind a queue, had 2 stalls, 17 and 18 s after a start.
The simulated runs admitted 737 to 741 viewers either way. Bursts raised the fewest playing by 2 to 4%, and downgrades fell from 54 to 34.

The real network was far slower than the simulation. We guessed at origin reads, the receive window, the relay's step phases and the leads,
and tried each on a quiet 32-core machine, with 4 full relays for 36 s. Only the congestion control and the probes mattered.

| From the admission or the seek request to playback: p50, p90, in ms | `ideal` | `regional` | `rural` |
|---|---|---|---|
| Bursts, BBR from the start | 247, 573 | 484, 774 | 1,023, 1,473 |
| With one origin read for each burst, and a larger receive buffer | 222, 578 | 474, 772 | 1,016, 1,412 |
| And Reno for 250 ms | 162, 355 | 391, 546 | 968, 1,382 |
| Instead, Reno until the first retransmission (A) | 170, 385 | 397, 619 | 907, 1,331 |
| A with CUBIC for Reno | 166, 343 | 396, 591 | |
| A without the single read and the larger buffer (chosen) | 160, 347 | 378, 561 | |
| A with more even step phases | 155, 335 | 377, 537 | |
| A with no leads | 146, 360 | 383, 570 | |
| A with a node's probes 800 instead of 250 ms apart | 116, 235 | 339, 502 | |

Rarer probes would miss P3. Every round trip of a start waits in the queue that a probe or the media leaves, and a start has two of
them for its handshakes with the relay, one or more for the origin read, and five for slow start. That is the remaining cost.

## Later findings

| Finding | Change |
|---|---|
| The black-box test had a seek refused after 2.5 s. Its origin was paused, so no added load could enter the log, and each retry chose that origin again. The fault is older than bursts | A plan for a new connection tries the origins that are up first (`9b641e1`). A seek that fits none of them still waits |
| A model's review: a relay of 0.1.1 ignores a burst, and controllers serve the viewer page, so "clients last" cannot hold for it | Relays state `sends_bursts`, and the page numbers its play in the query (`8063f7e`) |
| The same review: the checker drains bursts at `limit`, and the planner at `measured` | None. Only `start_burst_test.cc` checks the stricter rule |
| Seed 421031878: a seek waited for capacity while a link was inferred, and entered the log with three times the burst that the link allows | Bursts are checked against the limits again before they are logged (`b2024b1`) |

## All changes together

`0710701` and `d0961c8` ran alternately on an idle machine of 32 cores, with the same seeds, TLS, real traces and `byte_scale` 1. The second also has
[the last hop's fixes](last-hop-behind-a-queue.md), fewer round trips and the record layer. The runs did not record downgrades.

| Before; after | Runs | Stalls | Startup p50, ms | Startup p99, ms | Decision p99, ms |
|---|---|---|---|---|---|
| `rural.toml` on `regional` | 6 | 8; 0 | 1,053-1,065; 371-395 | 1,759-1,810; 766-871 | 725-741; 179-287 |
| `rural.toml` | 6 | 0; 0 | 1,388-1,568; 853-887 | 2,265-2,381; 1,573-1,727 | 870-969; 576-681 |
| `startup.toml` on `ideal` | 3 | 6; 0 | 855-857; 196-218 | 1,013-1,163; 673-759 | 100-285; 245-333 |
| `startup.toml` | 3 | 9; 0 | 1,080-1,122; 419-438 | 1,390-1,478; 981-1,052 | 369-399; 346-429 |
| `startup.toml` on `rural` | 3 | 1; 0 | 1,582-1,626; 956-977 | 2,002-2,123; 1,827-2,046 | 673-725; 674-710 |
