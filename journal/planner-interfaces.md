# Narrow interfaces in the planner, and which mechanisms can go

**Problem.** `src/admission` had grown from 7,534 to 8,444 lines, and 19 files could change all of the planner's state.

## Structure

`StreamPlacer` checks and places reservations. The ledger owns the topology and the configuration, and the stream table
owns the cache index; other parts can only read those. That step left the histories of simulation seeds 1 to 100 identical.
The parts still get a mutable `Ledger` and `StreamTable`.

## Removals

Figures are single seeded runs of `wavelength plan`. "Six premieres" are `premiere.toml` with seeds 1 to 3, starting at 0 s
and at 20 s. Before, no seek in them took over 0.8 s.

| Removed | Result | Decision |
|---|---|---|
| The cache index's copy of each fill, and its second rule for earlier splices | The same viewers in seed 1 | Removed |
| The queue's index of end times, with the ledger's decline instead | In `mass_pause_and_seek`, 223 queue timeouts instead of 131. Without the decline of the next 20 s, 126, but a link whose streams end in 4 s then refused a play that could wait. The ledger cannot tell ends from startups | Removed, and restored |
| Hand-vectorized block maxima, and the list of steps that wrote a schedule's slots | A play and a stop took 4, 6 and 16% longer; see [Speed](#speed) | Removed |
| Link prices | At most 0.3 points on generated titles. On real traces, `full_origins` played 84.9 and 85.3% instead of 86.3 and 86.0%, against a target of 85% | Kept |
| The origins' seek reserve | Seeks waited in four of six premieres, for up to 61 s | Kept |
| Moves to caching relays | In two, for up to 25 s | Kept |
| The relays' seek reserve; a waiting title's precedence | Alone, in none; in one, for 3.4 s. Without both, in three, for up to 15 s | Kept |

## Speed

A first measurement had shown no loss, and a second 30 to 65%, both on a busy machine. Two builds of `planner_benchmark` that run at
the same time on one core give steadier ratios. The profile showed a call of `RaiseSeries` for each segment, whose length the
processor mispredicts. With whole blocks written instead, `AdmitAndRelease/10/0` took 106, 80 and 84 us against 102, 77 and 81
before the refactoring. That was while the queue had no index of end times, which took 2% of the earlier profile.

## A second search for removals

Each mechanism was switched off by itself. The drops are 86 simulated runs of the drop matrix, with seeds 1 to 3 and both policies.
With every mechanism, 7 of them missed a target, and they suspended 1,043 streams.

| Switched off | Result | Why it stays |
|---|---|---|
| Suspensions in three steps, with a second release of floors | In 32 deep drops of one origin, 2,766 suspensions instead of 2,735, and 22 missed targets instead of 20 | Slightly worse, for 13 lines |
| `PostponeSwitch` | 1,087 suspensions | Worse |
| The second `downgrade` row | 9 runs missed a target | Worse |
| `undo_downgrade`; scores over several peaks | The unit tests of small clients' quality fail | Worse |
| `deferral_at_floor` | 1,044 suspensions | It is one row, and has no code of its own |
| Repeated downgrades; `kFloorsExhausted` | No run changed | They serve long ladders and links of several batches, which these runs lack |
| The loads that selected upgrades are expected to take | Quality returned after 29.7 s instead of 29.0 | It bounds the reports that a large link asks for |
| `CheckHeadroom` | `full_origins` carried 0.7% more viewers, and `plan` took 9.3 s of CPU time instead of 4.4 | A refusal must be cheap under overload |
| The egress term in the choice of a curve point | `full_relays` under `peak` reserved 57% of the relay buffers instead of 34% | Worse |
| The backups' share in the choice of an origin | A spare of 4.6% instead of 4.2% in `full_origins` | Worse |

Changes of structure alone, such as a list of primary claims and typed keys for the queues, saved under 20 lines. The one large part
that no promise needs is [the ledger's worker](deferred-ledger-updates.md), about 330 lines, and it halves the core thread's time.
Measured again at `938e2b8`, alternately on 12 cores of a busy machine, an overloaded shard admitted 11,560, 12,820 and 8,910 plays
a second with it, and 6,520, 6,730 and 5,740 without.

## No seek ahead of a fill

We built a rule that needs no waits, seek copies, reserves or moves: a relay supplies a stream only once it has the whole
lowest rendition, which a region fetches on a few relays at a time. No seek waited. But `premiere.toml` carried 3,094 to
4,364 viewers of all titles instead of 11,775, with one to four fills at a time, and its target is 4,300 of the premiere alone.
We did not try it together with the moves.

We had expected several of these mechanisms to be redundant. **The code is still longer than in 0.1.1.**
