# A viewer page that survives failures

## Problem

In 0.1.1 the page called only the controller that served it, and queued the viewer's commands as
one-shot operations. Any failure of one ended the film, and a hung controller blocked the queue.

## Decisions

**Requested state instead of a queue.** A command now changes a seek target, a pause flag or an audio
track, aborts the running operation and starts one that retries until the stream has that state. The
calls carry `sequence`, so an aborted call that arrives late cannot undo a later one. A seek while
paused, a failed seek and a stream that was released while offline are then the same case.

**Hedge health checks, not calls.** The set-top client hedges each call. A browser cannot do that for
a locate: `fetch` follows the redirect by itself, and with `redirect: "manual"` it hides the location.
Two attempts would displace each other on the relay. So a request that has waited for 500 ms starts
`/healthz` checks, with 400 ms of advantage for the current controller, and moves only if another one
wins. A controller that holds a request for a good reason keeps it.

**Exact seeks.** A stream starts at the keyframe before the target, which made the Right arrow snap
back. Larger steps only hide that, and a bookmark or a change of audio track would still repeat up to
a keyframe interval. The page downloads from the keyframe and skips to the target. The relay's clock
starts at the keyframe, so if more than a second of waiting remains, the page locates again from the
target.

**Audio tracks.** mpegts.js plays the first audio PID. The page gives that PID to the chosen track's
packets and turns the others into null packets. That needs no PMT rewrite and no CRC.

**A slow connection.** The relay paces the stream, so the page cannot measure a link that is fast
enough; it can only while the link is the bottleneck. A stall while bytes have been arriving for 1.5 s
without a gap of 1 s is that case, and an outage is not. `max_rate_bps` belongs to the play request, so
the page requests a second stream and releases the first after the admission. Releasing first would
put an admitted viewer into the queue of a full service. For the same reason as above, the page cannot
tell when the link has recovered, so the viewer gets a button instead of periodic trials that stall.

**Search.** ICU's case folding and its Latin-ASCII transliterator replace `tolower`. Stripping combining
marks alone misses ø, ł and œ. The transliterator runs once for each distinct character.

## Measurements

One run in Chromium, at `byte_scale` 1 with TLS. A delay line between two network namespaces gave the
browser a 60 ms round trip and 0.5% loss in each direction, to controllers and relays; the backbone had
no delay. Other work kept the machine's load average near 80. The 70 s of playback had no stall and no
lower rendition.

| From the command to the `playing` event | Seconds |
|---|---|
| Play | 1.5 |
| A seek to a keyframe (3) | 1.5 to 1.6 |
| A seek to 1 s past a keyframe (3) | 1.5 to 2.0 |
| A seek while the page's controller is stopped | 2.7 |

`GET /v1/titles?q=` over 60,000 synthetic titles on loopback takes 7.2 to 9.1 ms, against 6.2 to 7.6 ms
without ranking (medians of 21 requests, two queries, three alternating runs).

## hls.js in place of the page's player

hls.js would replace about 900 lines. It has a timeout for a segment's first byte and one for its whole load, but none for silence within a response, and a relay paces each segment.
One run each in Chromium on `regional`, with a steady 1.2 Mb/s title, CMAF segments of 2 s, 1 s for the first byte, and a relay that was stopped after 12 s:

| Timeout of a load | Longest healthy load | Timeouts before the fault | Silent relay | Next video segment |
|---|---|---|---|---|
| 2.5 s | 2.4 s | 10 in 20 s | None | |
| 3 s | 2.4 s | 7 in 12 s | Serving | After 3.0 s, and a seek |
| 4 s | 2.9 s | 5 in 12 s | Serving | After 3.7 s |
| 4 s | 2.6 s | 5 in 12 s | Redirecting | A gap of 4.1 s, and a seek |

No run stalled, because each had filled its buffer. But no setting both meets P5's 3 s and leaves healthy requests alone, and a busy scene's segments take longer than these.
The page's own player detects silence after 1.5 s. So it stays, and the queue, pauses and track choice with hls.js were not measured.

Only a browser without Media Source Extensions plays by its own HLS. Chromium's stops at a relay's crash, so the page then replaces the stream. The first version did that at once,
and so evaded a takedown of the stream; it now waits for a heartbeat's reply.

## Mistakes

- A paused seek first stopped its download 0.2 s past the target, the lead that playback uses. A test
  then found no picture in one run of two. The download now continues until the video element has one.
- The slider allowed the last whole second. If a title's last frame is a keyframe there, the playback has
  one frame, the demuxer fails, and the bookmark made every later Play fail too.
