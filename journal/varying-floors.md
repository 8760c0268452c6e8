# Varying floors

## Problem

A stream held the peak rate of its lowest rendition for the whole title, and floors may sum to 54% of a link. A small buffer smooths little: with 1 MiB and titles of
5 to 8 Mb/s, a stream held 4.5 Mb/s to play 1.8 Mb/s. `plan` showed full relays that played 21%, and 28% with 4 MiB and 15 to 25 Mb/s.

## Options

| Option | Played, HD; UHD | Outcome |
|---|---|---|
| Constant floors | 20.5%; 28.2% | Every seek fits, whatever all others do |
| Constant floors, and `max_capacity_drop = 0` | 34%; 45% | Gives up drops |
| The peaks sum to the whole link, and only the schedules to 54% | About 40%; 53%, by calculation | Keeps both guarantees in full, and misses the targets of 50% and 70%. Not built |
| A constant floor at the lowest rendition's mean | Not run | A stream would reserve about 1.2 times its video, so a drop would have to release floors. A pause would raise the load |
| The lowest rendition's own stored schedule | Not run | Needs a third rasterization for each play. It also assumes a full buffer, which a stream lacks after a drop |
| **The stream's load, scaled to the lowest rendition** | **52.9%; 69.7%** | One multiplication for each slot. It keeps the buffered time constant, as a downgrade does |
| The same with [the smaller least buffer](least-client-buffer.md) | 62.3%; 82.4% | The same viewers get higher renditions |

A stream keeps a constant floor unless that exceeds 54% of its mean rate, because below that the schedules fill a link first. `six_hour_evening` went from 93.3% to 93.6%.

The scaling is exact for generated titles and for a stream in its lowest rendition. For a real ladder it is an estimate, whose error the 10% between the floor limit and a drop's limit must cover.

## What a seek can rely on

At 50% played, the peaks of the floors sum to 125% of the link. So no design can start every viewer at its title's peak at once, and meet the target. Some seeks must wait.

| A seek waits if the floors would exceed | All viewers seek into a scene of 2.5 times the mean, and then a drop of 40% or a relay's failure follows |
|---|---|
| The whole link: the first version | A model reviewer's scenario suspended 55 of 148 viewers. The failure stalled 5 for 22 s, whose seeks had given up their backups |
| 60% of it | No violation. 1 suspension in 8 runs whose drop came within 1 s of the last seek |
| **60%, and a seek's startup counts in full** | No suspension in 32 such runs, and no violation in 16 failures. On the final code, 2 suspensions in 48 runs with the drop 0.1 s after the last seek |
| 54%, the floor limit | Admissions fill the link to that, so ordinary seeks wait too: the longest startup in `plan` rose from 0.8 to 1.5 s |

If all viewers of a full link seek to random positions in the same instant, 2 of them wait for the others' startups.

## Drops

A 40% drop of full links with 1 MiB HD or 4 MiB UHD clients, simulated on `regional` and `rural`:

| Link | Runs | Suspended |
|---|---|---|
| The only relay's egress, first version | 16 of UHD | 18 |
| The same, with only the means making a round final | 96 of UHD on `rural` | 4 |
| The same, with `less_prefetch` | 192 of UHD and 48 of HD | 0 |
| One of three relays' egress or ingress, or an origin's egress | 112 | 0 |

The first version treated a round as final, and so suspended at once, if the floors' future *peak* exceeded the new limit. With 90 streams, 40 seeks raise that peak by enough.
Deferrals clear such a peak in the next rounds, so only the floors' means now make a round final.
The last 4 were left in the final round after `release_floor` had changed 40 streams. That option costs a varying floor nothing, so `less_prefetch` applies it from the first round on.

`relay_buffer` prefetched with the unused part of a constant floor. Under `profile` no stream has one now: the option changed 0 streams in its test, and is left to the other policies.
Of 72 simulated runs of the drop matrix with 512 KiB clients, 67 meet every target, and 70 did before on emptier links. One miss removed 1.5 times the proportional share of quality.

## The ledger's range

The limit of 549 Gb/s applies to each link, not to a shard. The largest link of the next target has 40 Gb/s, so the range does not limit its `plan`, and we left it. It would limit a declared backbone of over 549 Gb/s.

## Open

- Measure the estimate's error on ingested ladders.
- A stream with a buffer of over 16 MiB computes its floor from all of it, which a cache window may not lead.
