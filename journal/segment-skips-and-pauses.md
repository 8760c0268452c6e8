# What a segment player does not say

**Problem.** HLS was off by default, because an admitted player could stall after a pause or after a forward seek inside its buffer (a *skip*).
Neither changes a request. [docs/hls.md](../docs/hls.md) has the result. All runs shared one machine with a load average of 130 to 330 on 32 cores, and had changed files at `-O1`.

## Skips

A skip of S seconds leaves the player S seconds less than its plan assumes, for the rest of the playback.

| Option | Verdict |
|---|---|
| A schedule whose buffered time never falls | Rejected on paper: no smoothing, and a player at the end of its buffer still has no margin for jitter |
| Keep the player's buffer full, so that its requests show its position | Rejected on paper: 30 s or more of wasted video for each playback in hls.js, and no signal while the schedule is below that bound |
| A window of 10 s for all, so that most seeks leave the buffer | Built (`57d51f38`). It played 90.1% of the set-tops' rate, against 95.1% with 28 s, with pauses parked at once (seed 1). Kept only for players outside a browser, and for those that fall behind |
| CMCD's buffer length | Built, but no player sends it by default |
| **An empty subtitle track that is not paced** | Built. hls.js made skips of 5, 3, 5 and 7 s with four new plans and no stall |

The detector compares positions only with each other, because the distance at which a player loads the track depends on its settings: about 160 s in hls.js here.
While it fills that distance, a skip is invisible.

| Wrong guess | Evidence | Change |
|---|---|---|
| A forced track serves Shaka Player too | It did, with CMAF and one long segment against its limit on running ahead (`57d51f38`). But a crash of the redirecting relay then stopped it for good: it has no alternative for a text stream | The track is a default one, which Shaka Player ignores. Naming two relays in one group would break RFC 8216 |
| A threshold of 2 s suffices | A skip of 1.8 s stalled a player with a small buffer | 1.2 s, below the 1.5 s by which a segment is early |
| The track can end with the title | No request in the last 30 s, and two stalls in 500 seeds | It continues for 640 s |
| A seek is safe during a failover | A seek by 7 s kept the old clock | The relay tells the leader of every seek |

No server can prevent the wait after a skip to the end of the buffer. The generated player records waits of up to the skip's distance as part of the seek: for 8 s if the
skip is detectable, and otherwise until its next seek.

## Pauses

An expired lease now pauses the stream. But about a tenth of the players that leave do so between two requests, and then hold a floor too.

| `segment_pause_timeout_s` | Played rate over the set-tops', seeds 1 to 3 |
|---|---|
| 5 | 95.3, 94.4, 93.7% |
| 60 | 94.1, 94.2, 91.4% |
| **300** | 90.7, 91.2, 89.0% |

That is `simulate --hls-fraction` 1 against 0, with four full relay links of 200 Mb/s on `regional`, 2 Mb/s titles and sessions of 10 minutes. Half of the players hold only 10 s.
The target is 97%. The default favors the promise over that. The position track and CMCD could tell a pause from a departure, which would regain most of the difference.

After a pause a player's buffer is full, so it falls behind the plan for an empty one. Each such expiry used to be planned as a seek, again and again. It now gets one plan for a full buffer.

## Starts and playlists

A first request was planned again if the plan was over 250 ms old. The limit is now the reservation's tolerance less four round trips: 1 of 35 browser plays on `regional` was planned twice.
On `rural` most still are, as a `reconnect`. A later reservation would have needed the relay to delay an early player.

A relay's cache of media playlists would miss for most of 60,000 titles. The leader instead sends runs of equal durations, which is one line for most titles, and needs no state.

## Sweeps

With only segment players and single faults, 14 of 600 seeds failed. Six were a crash of the redirecting relay during a startup, which the checker did not count as a failure on the path.
Most others were skips that were detected late. Correcting those two rules of the checker and the player left 3 of 600, and changed nothing in the product.

| Matrix, simulated on `regional` with `--hls-fraction 1` | Result |
|---|---|
| `fault_matrix` | 34 of 36 cases keep every promise. `relay_without_origins` has a failover of 3.14 s. In `controller_without_relays`, two players stall for up to 0.7 s; the traced one skipped during the takeover |
| `drop_matrix profile` | 97 of 118 runs meet every target. Drops with a target of 2 s clear within 0.55 s. One run has a violation, which is two stalls of one viewer. The other misses are mostly stalls within a failover's bound with buffers of 1 MiB or less, suspensions after deep drops, and recoveries of over 60 s |

## A silent relay

hls.js had not continued 200 s after its serving relay was stopped, in one run; two others ended at 140 s. The leader had parked the stream, and logged no later plan. The other three relays
were full, so the request after its timeout of 120 s may have been refused. That was not traced.

## Relay CPU time

`bench` with TLS, 200 viewers of 2 Mb/s on two relays, synthetic segments, one run of each at the same time: 2.85 s for each GB played, against 2.25 s for set-tops.
That is 1.27 times, and the target is 1.15. Each segment costs a redirect and two changes of thread. It was not profiled.
