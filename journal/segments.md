# Segments on the same schedule

**Problem.** hls.js, Shaka Player and browsers' own players showed no picture, because they request segments. They decode only a complete
one, tell the server of no seek, pause or stop, and after a failure repeat the same URL. [docs/hls.md](../docs/hls.md) has the result.

## Deadlines

| Option | Verdict |
|---|---|
| Stored schedules with a staircase as their lower bound | A second set of schedules for each title, a new catalog format, and a second join with its own downgrades and deferrals |
| A lead on the last hop, with the clock at the playout position | Every estimate of buffered video in the planner and the relay would be too high by that lead, so a congested link would stall these streams first |
| **The stream clock leads the player by the longest segment and a retry delay** (chosen) | Only the start position changes. Every later plan, and the relay's deadline order, are those of a set-top that plays 3 s earlier |

The first two were rejected on paper. The simulation, with half of the viewers as segment players, then found four wrong assumptions:

| Assumption | Failing seeds | Fix |
|---|---|---|
| A player starts at its segment's first frame | 13 of 24 without faults stalled for 0.04 to 0.4 s | The clock starts from the position, and for an inferred seek from the segment's end. The generated player now also waits for a second segment if it starts inside the first, as no server can avoid that wait |
| A long startup at the floor rate is safe | 1 of 60 | The player starts on its first segment however long the startup is. So a seek takes the forced short startup, and other streams shed quality for it |
| A replan may stop the clock | 1 of 500: a late first request, replanned during its startup | A stopped clock without buffered video restarts at the full lead |
| A player that closes its connection has left | 1 of 80 with single faults lost its stream: a seek's request went to a paused relay | It is parked for 2 minutes, like a silent set-top |

A lease that ended at its expiry also took up to 15.7 s to release the reservation of a vanished viewer (4 of 80). It now counts from the last response.

## Relay

`SegmentSessions` makes a player's requests look like one connection, so the pacer, the fetcher and the reports have no case for segments.
A plan carries the segment sizes. Offsets in the URLs would have needed a signature for each segment, and finding PATs in the bytes would not extend to CMAF.

Responses are chunked. `Content-Length` would fix the rendition at the header, and ffmpeg waits for the header of segment N+1 before it reads N.

The first version returned a socket to the HTTP server with its last write. The link's meter then counted the bytes in flight as delivered, and never
the unsent ones. This was found by reading, and its size was not measured. The worker now keeps the socket until the next request arrives.

## Redirects

The redirecting relay caches the leader's answer while the indexes are consecutive. So it needs no token of its own, and no notice of a failure: a
retry is not consecutive. The serving relay redirects back what its plan does not continue with, which makes that request a repetition too.

The redundant variant first named a third relay, or else the serving one. hls.js changes to it after *any* failed request and never returns, so with two
relays it went to the one that had crashed, and gave up. The order is now backup, third, backup; or backup, backup, serving.

mpv requests the master playlist twice, and took two reservations. It now claims the first stream, as after a probe.

## Measurements

One machine whose host withheld 20 to 45% of the CPU time, on three cores, with a build at `-O1` and below. So the times are upper bounds.

| Player, with a 10 ms backbone and a 20 ms access round trip, without TLS or loss; 1.2 Mb/s | Startup | Serving relay killed, until the next segment's first byte | Redirecting relay killed | Stalls |
|---|---|---|---|---|
| hls.js 1.7.5 | 0.49 to 0.77 s in 5 runs, and 1.8 s beside two other browsers; 1.2 s in the run that gave up | 0.21 to 0.22 s in 4 runs; 1.2 s for a second crash | 1.7 s; 2.1 s with two relays | None, but in the run that gave up |
| Shaka Player, with the default `window_s` | 0.91 s | 1.15 s | Not run | None in 80 s, with a downgrade and an upgrade |
| Chromium's own player | 0.61 s | Never | Not run | None in 70 s, likewise |

Ten seeks in hls.js took 0.05 to 0.37 s, with a median of 0.28 s. ffmpeg, mpv, VLC and GStreamer decoded all 225 frames of a clip.

`bench` on `regional` with TLS at `byte_scale` 0.25, 67 generated players on a full origin link: a drop of 40% was cleared in 0.80 s, and 17 failovers took at most 1.13 s, with no violation.
An earlier run reported a failover of 3.9 s, for a paused player with a full buffer that had requested nothing for the first 2.8 s. The generated player now records that it
has no connection while its buffer is full.

| Simulation, all viewers on HLS | Viewers | Result |
|---|---|---|
| `capacity_drop`; `backbone_drop` | 5,790; 6,907 | Cleared in 0.59; 0.48 s, no violation |
| `relay_kill` | 7,064 | 222 failovers in at most 2.03 s, no stall |
| `mass_pause_and_seek` | 5,189 | No violation. The median seek takes 1.2 s, and there are 4,916 downgrades |
| Four full relay links of 200 Mb/s on `regional`, seeds 1 to 3 | About 300 | 97.2, 93.9 and 96.4% of the set-tops' played rate. Median startup 0.25 s and seek 0.35 s, against 0.13 s |

The target there is 97%. A stopped player holds its reservation for 9 s, which is about 1.5% of that load, and a start needs a higher rate.

[Skips, pauses and later measurements](segment-skips-and-pauses.md) have their own entry.
