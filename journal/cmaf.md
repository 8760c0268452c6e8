# CMAF from the paced stream

**Problem.** DASH players, televisions and Apple's rules need CMAF with separate audio. The archive is MPEG-TS, and may not be encoded or stored again.
[docs/cmaf.md](../docs/cmaf.md) has the result and the measurements.

## Where to repackage

These were estimated; only the last was built.

| Option | Verdict |
|---|---|
| Store both formats | Doubles the storage |
| At the origin | A plan needs each part's exact size, which no published title has: that is a pass over the archive, or an index for each frame. Schedules and cached windows would exist once for each format |
| At the relay, a whole segment at once | One `moof`, but a burst of up to 2 s of video on the last hop, and a segment of memory for each stream |
| **At the relay, one chunk for each write** | The planner, the ledger, the cache and the simulation are unchanged. A write is late by at most one frame. It costs two copies and a scan |

## Audio

Players request audio separately, and not in step with the video: hls.js one segment ahead, Shaka Player one segment early after a seek, and all of them from the playout position after a change of track.

| Option | Verdict |
|---|---|
| Either track moves the stream | A change of track looks like a backward seek, and the next video request like a forward one |
| All audio from the origins | 5% of a 2 Mb/s stream without a reservation, and none of it from the cache |
| Keep the audio of the player's whole buffer | Still lacks it after a failover |
| **Keep four segments; the rest from an origin, through the leader** | 200 generated players took no segment from the leader in three runs. A seek takes 1 or 2, a failover 1 or 2, and a change of track about 3 |

An audio segment is cut at its keyframes' decode times, and not at PES packets. So it is the same from both sources, and needs the previous segment.
FFmpeg waits for an audio response before it reads on in the video, which the relay could not complete; so its audio always comes from the leader. That was reasoned, not run.

## What the players did

| Finding | Change |
|---|---|
| A failed relay ends two requests, and hls.js skips one copy of the variant for each. It reached the failed relay again, and stopped | Each later copy is listed twice |
| Shaka Player tries two `BaseURL`s once each. With two relays, the second was the one that had crashed | That MPD lists the serving relay first, and states the real order only in `dvb:priority`, which dash.js reads |
| It returns to the first URL for each segment, whose cached route still named the crashed relay | A relay that serves a request repairs its own route |
| It sleeps for 1 s when one track leads by the longest segment, which stalled it after a seek | `maxSegmentDuration` is at least 6 s |
| In HLS it moves each segment to its time in the playlist, which left a gap of 59 ms at 2 s | Audio durations are exact. Their cycle keeps the compact playlist short |
| dash.js stopped 0.5 s before the end, without `ended`, when the audio outlasted the MPD | The MPD ends after its longest track. This was changed together with the next, so its own effect is unknown |
| With CMCD, dash.js 5.3 copies the object through which it aborts a request. It repeated the request that a seek had reset, and 2 seeks became 14 | The MPD does not turn on CMCD |

## Relay CPU time

The target of 1.15 times `stream.ts` is missed. In a profile of 200 players of 1.2 Mb/s, repackaging took about 9% of the relays' time, including all `memmove` and `memchr`.
The HTTP threads took 37%: a segment of 300 kB costs four requests, two of them redirects. MPEG-TS segments, with two requests, miss it too.
So repackaging at the origin would not meet it either; only fewer requests for each byte would.

## Open

- CMCD on the audio adaptation set alone would show dash.js's skips without that defect, if `PlayerMonitor` read audio requests.
- Negative composition offsets would conform to CMAF, and remove Shaka Player's audio offset in HLS. FFmpeg shifts later timestamps when it meets one, so they were not tried.
- Audio responses are neither paced nor counted by the link's meter.
- VLC takes the gaps between the segments' sequence numbers for discontinuities. It plays, but its transcoder wrote nothing; the cause was not traced.
