# Seeks, drains and cookies of stock players

## mpv seeks

mpv treats a response with `Accept-Ranges` as seekable. Without a length, libavformat cannot search, and
falls back to reading forward from byte 0 or from its position, at the stream's pace.

Measured on loopback with mpv 0.35 and a 120 s title of 1.2 Mb/s, seeking to 80, 40, 110 and 5 s:

| Option | Result |
|---|---|
| `Accept-Ranges: none` | Not tried. By ffmpeg's source, it reconnects only to a seekable resource, so mpv would lose its failover |
| State the upper bound that reconnections get | Every read of the tail gets a 416. No seek finished in 15 s |
| State the length without rendition switches | Right positions, after 2.5, 2.6, 14.8 and 1.7 s |
| The same, and plan each request for an empty buffer (chosen) | 0.9, 0.6, 2.4 and 0.6 s |

The third option was slow because the planner took a forward step of the search for a reconnection
with a full buffer, and idled until that buffer would have drained. The controller cannot tell the two
apart, but starting early harms neither, so it does that whenever mpv leaves a relay that is up.

After a downgrade the stream is shorter than the stated length. A request past its real end can only be
a seek, and removes the switches.

Other players get no length: ffmpeg would read the tail at each start, and VLC would offer seeks that
go to the relay alone, which cannot plan them.

## Drains

A move closes the connection. VLC retries only the relay's URL, and GStreamer not at all, so both
stopped. Proxying through the drained relay would keep it in use for just as long. These streams
therefore stay, and the drain waits. ffmpeg has the same `User-Agent` with and without `-reconnect`, so
staying is the default and only mpv is moved: a slow drain costs less than an ended film.

## Probes and cookies

The cookie had one name, so a second title replaced the first one's. A probe's stream was remembered by
address and `User-Agent`, and went both to the next request without a cookie and to the owner of the
cookie. Now each URL has a cookie, and a probe's cookie is only a claim on a stream that is given out
once. Whoever comes second gets a new stream.
