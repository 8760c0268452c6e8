# A viewer's own link

## Problem

When a viewer's link fell from 50 to 3 Mb/s under a 6 Mb/s title, it stalled 18 times in 2 minutes, and every restart was in the top rendition.
The target is no stall for a viewer with 4 s buffered, and the top rendition within 60 s of the link's recovery.

## Design

`AccessMonitor` on the relay uses only `TCP_INFO`, which the relay polls at each step anyway, so it needs nothing from the player.

- The rate is the bytes that were acknowledged, also selectively, divided by the socket's busy time. The kernel keeps that time, so a late relay does not distort it.
  An interval in which the receive window limited the socket tells nothing. That excludes slow readers and starved viewers.
- A backlog is a run of intervals of 200 ms with progress, a queue and a rate below the schedule's. A full socket is sampled when it becomes writable, so the first interval ends 200 ms after the write.
- During a backlog the socket holds only 250 ms of the link. After 0.8 s plus four round trips, the relay reports the rate and writes nothing for 200 ms, so the leader can switch at the first keyframe after the sent offset.
- For 8 s after a backlog the steps are 240 ms, because a step of 960 ms leaves the link idle while the viewer needs it most.
- The leader limits the best rendition for 25 s after each report. The limit is not logged, but it is in the plan, so the relay of a failover renews it, and a relay that finds it missing after a takeover reports within a second.
- Each write's busy time shows whether the link is still slow. Three writes in a row at 1.4 times the rate end the renewals.
- The interval between a stream's reports doubles from 1 to 10 s. So 200,000 slow viewers would send 20,000 reports a second, of which only those that change a rendition cost a plan, 64 in a round.

The first design, whose last commit is 6b15617e, timed the relay's own writes and needed an extra step after each.

## Measurements

All on `regional` at `byte_scale` 1, with 16 MiB buffers, a keyframe every 2 s, and links that fall from 50 to 3 Mb/s. Viewers hold from 3 s of video up, because a relay writes every 960 ms.
The *steady* title has groups of pictures of 4.5 to 7.5 Mb/s. The generated titles have a mean of 6 Mb/s, and scenes of over 12. The host's load average was 60 to 230 on 32 cores.

| Run | Viewers that stalled |
|---|---|
| `simulate`, generated titles, without the monitor | 100 of 100; 1,142 stalls |
| The same with the first design | 20 of 100; 38 stalls, and 3,210 reports in 50 s |
| With busy times and the growing report interval | 20; 36 stalls, and 736 reports |
| With selective acknowledgements and the short steps | 16; 31 stalls. Seeds 2 and 3: 9 and 7 |
| That build with a keyframe every second; with HLS players | 4, 4 and 9; 2, 5 and 4 |
| That build with the steady title; with HLS players | 6, 8 and 8; none in three seeds |
| `bench`, that build: generated titles; the steady title | 7 of 40; 3 of 80 |
| `bench`, with 250 instead of 500 ms in the socket: the steady title, three seeds | 1, 0 and 1 of 80. A later build: 1, 6 and 0. `bench` does not record what each had buffered |
| The same with generated titles | 6 of 40; the last played the top rendition 41 s after the recovery |

The simulated socket takes 512 KiB, which is 1.4 s of the slow link. A real one takes 256 KiB beyond what is in flight.

With a 1.2 Mb/s title and a link of half that, ffmpeg `-re`, mpv with and without its cache, and `wavelength play` were downgraded 1.2 to 2.2 s after the drop, and upgraded 22 to 24 s after the recovery.
mpv and the library did not stall. ffmpeg's HLS reader was downgraded only at a later plan, because each segment fitted the socket at once.

No stream was downgraded for its link in these runs:

- Those players, and ffmpeg at 0.6 times the playback rate, for 40 s on `regional` and on `rural`.
- 50 viewers of 6 Mb/s titles on `rural` for 70 s, with seeks. A quarter read at half speed, and 30% played HLS.
- The same on `regional`, while first the load process and then all relays were stopped for 85% of 20 s.
- 200 seeds of `--faults starvation`. Every drawn seed checks this.

## The target is missed in busy scenes

A relay cannot replace a group of pictures that it has begun to send. A group of 2 s at rate R takes 2 R / L on a link of rate L, so a viewer with B seconds buffered survives only R <= L (1 + B / 2):
8.6 Mb/s for 4 s on this link. Each second until the switch costs more. Of the 10 viewers with 4 s buffered that stalled in the fourth row, three were in a group that had begun to arrive
by the drop, and five in one that began within 2.5 s of it. One had a scene whose lowest rendition exceeds the link.

Only the player can do better, by discarding the unplayed start of that group and locating at its keyframe, as an adaptive player abandons a segment. The library could,
since it hands out frames at their decode times. It cannot tell this case from a plan that spends its buffer on purpose, so the leader would have to request it. That is not built.

## What failed

| Version | Effect |
|---|---|
| The age of the oldest byte was taken from the last write | A full socket is written every 20 ms, so the backlog looked young, and detection took 2.6 s instead of 1.2 s |
| A write that was acknowledged in time reset the evidence | Quiet scenes ended the limit, and viewers alternated between renditions |
| The simulation delivered a write as one message | On a slow link that took over a second, and clients failed over |
| Only cumulative acknowledgements counted | A lost packet behind the queue looked like an outage and then like a fast link |
| One fast write ended the renewals | 3 of 40 viewers were upgraded while their links were slow |
| The socket was limited for every viewer, from a backlog's first interval on | TCP's slow start on `rural` looks like one, and an HLS player stalled for 57 ms in its startup (seed 385). Until a report, the limit now needs 2.5 s of guard time |
| Only a running clock was planned | A stock player whose link was slow from its start had an empty buffer, for which no such schedule exists. It was downgraded after 16.5 s, and is now after 1.3 s |
| A late HLS request got its whole segment in one write | The response ended before any sample, so a slow link stayed unnoticed, and its lease expired as if it had paused. Withholding the last byte for one interval cut the stalls of ten players in six seeds from 29 to 18 |
| The leader took every expired lease for a full buffer | A player that its link had delayed got its next segment up to 6.4 s late. Under a limit, the plan is now for an empty buffer. In 40 seeds of `SlowAccessTest`'s HLS scenario, that cut 93 stalls of 150 s in all to 68 of 93 s, and raised the stream changes from 2,004 to 2,138 |
| A backlog of 0.6 s instead of 0.8 s | 1 of 80 viewers of the steady title stalled, as with 0.8 s, and 5 of 500 seeds downgraded a healthy viewer |
