# Stalls after a mass seek

## Problem

`scenarios/mass_pause_and_seek.toml` had 10 and 11 stalls on `bench` and none in `simulate`. A 55 s
version had 30 at `byte_scale` 1/16 and none at 1/4. All runs here are at 1/16 on a shared machine.

## First cause: probes on a link with short segments

- The stalls came 0.6-2.0 s after a seek's playback began, in groups on a few relays.
- In both failing runs examined, two or three relays reported a capacity drop of 4-5%. No shaper had
  changed.
- `tc -s` on one relay, every 0.2 s: the mean packet fell from 1,380 to 1,030 bytes after the seek,
  because a starting stream writes about 1.5 KB every 120 ms. The added headers take 2 of the 3 points
  of slack. The shaper's queue of 128 KiB held about 80 KB.

A probe passes at 97% of the goodput of full segments, and counted only payload. With short segments
it could not pass. It then saturated the link for up to 500 ms, and again to confirm, exactly while
every stream had only 0.5 s of guard time.

The egress meter now adds the headers of short segments, from `tcpi_delivered`.

| 55 s version, 30 relays | Shaper drops before the seek | In the 7 s around it | Stalls |
|---|---|---|---|
| Payload only | 1,103 | 304 | 0 |
| With headers | 750 | 89 | 0 |

The stalls are intermittent: the old code passed that version twice on the day of this comparison. So
the drops, from one pair of runs, are the only direct evidence.

## Second cause: hedged locates

On an 8-core machine whose CPU saturated, the scenario had 458 stalls. The three streams examined
each had two plans for one call sequence number, 0.4-0.6 s apart. A client hedges a locate after
150 ms. The duplicate found the first plan older than 250 ms and its connection not yet reported, so it
made a new plan, which fenced that connection just after playback began. The duplicate of the next
locate did the same: 5,050 relay failovers, of which the relay kill explains about 200.

A repeated locate now keeps a plan for 2 s.

## Wrong guesses and other options

- A client dates its clock from its request, so a slow response costs guard time. But in the full
  scenario, the stalled viewers had the usual 0.53-0.65 s between first frame and playback.
- Five relays in regions of their own, with 700 viewers, did not reproduce the stalls. Further small
  runs were starved of CPU, and showed nothing.
- Not built: charging headers in the relay's pacer, or fewer writes for starting streams. At the full
  bit rate a write is 24 KB, and the overhead 0.2%.

## Result

The full scenario, one run each. The second also includes other changes, among them the client's
replanning of long startups, which may explain the shorter resumes.

| Version | Violations | Failovers in the log (of the killed relay) | Downgrades | Seek p50, p99 | Resume p50, p99 |
|---|---|---|---|---|---|
| Headers counted | 0 | 253 (186) | 4,970 | 2.2, 2.5 s | 0.25, 18.4 s |
| + repeated locates keep their plan | 0 | 193 (192) | 4,832 | 1.6, 1.8 s | 0.23, 6.4 s |

The controller needs about a second for 6,000 simultaneous seeks, while the links idle. By then most
plans are older than the 250 ms that a first locate accepts, and are made again: 6,333 reconnections
in the last run. That, not link capacity, sets the seek time.
