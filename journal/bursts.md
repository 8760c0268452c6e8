# Bursts of plays, and resumes after a mass pause

## 3,000 plays in 5 ms

Four relays with 700 Mb/s of ingress carry about 670 titles of 2.5 Mb/s if the plays arrive over 20 s. A burst got 87% of
that, and its decisions took 0.6 s or more. The targets are 97% and 100 ms. `byte_scale` is 1/4.

| Cause | Change (`102d659`, `8fd57e5`) |
|---|---|
| Startups fill the links, and the queue took too few of the rest. It compared the load that startups free with twice the peak rates of the requests | The decline is a fraction of the link's load, so it needs no unit or safety factor |
| A probe that filled the relays made the uplink suspect, and in simulation 2,618 plays were refused meanwhile | Such a link counts as unmeasured |
| Every play waited up to 0.6 s for probes, though most could never fit | Once 128 calls wait, plays are queued at once, as far as their mean rates fit the limits |
| The end of the burst took what the first probe measured, and 629 of 781 queued plays timed out | A burst's queue holds back later plays for 1 s |

| The forecast's decline, by itself in `plan` | Burst | Ramp | Timeouts of the burst |
|---|---|---|---|
| Before | 562 | 651 | 0 |
| As a fraction of the peak | 631 | 667 | 0 |
| 1.5 times that | 664 | 667 | 25 |
| As a fraction of what remains (chosen) | 664 | 667 | 0 |

The last at first counted ending streams twice, and 14% of the queued plays of short titles timed out.

`bench` on an idle machine of 32 cores, alternately. The second commit has other changes too. Its ramp carried 674.

| Commit | Viewers | Decision p99, ms | Queue timeouts | Refused as `overloaded` |
|---|---|---|---|---|
| `0710701` | 596; 571; 572 | 2,133; 777; 2,143 | 1,060; 0; 1,134 | 1,336; 0; 1,286 |
| `d55787e` | 670; 658; 656 | 210; 159; 148 | 218; 239; 231 | 750; 0; 0 |

The simulation, which has no CPU time, gives 30 ms. The load generator itself ran 68 to 77 ms late, and each play opens a
connection; we did not profile the rest. Most of the viewers get "queued" as their first decision. The timeouts remain because
mean rates leave out the spare, a quarter of these links, and the filling of buffers.

## Resumes

In `mass_pause_and_seek.toml`, new streams took everything but the floors of the paused half. The first resumes took
the best rendition that fitted, and a third were left with exactly the floor. That cannot carry the frames before the switch,
or a demanding scene that the buffer lacks, so their planned startups were up to 88 s.

| Kept free for each paused stream, simulated | Admissions | Resumes at the floor | Resume p99 |
|---|---|---|---|
| Nothing | 6,340 | 813 | 6.7 s |
| Half of its floor | 6,065 | 26 | 0.65 s |
| Its floor (chosen, `938e2b8`) | 5,767 | 1 | 0.02 s |

On a single relay, early resumes still used up that headroom, so only the lowest rendition may now take it. It overlaps the seek
headroom, and costs about 0.1 points of goodput with the usual 1% of paused viewers. Resuming into the spare would cost no
admissions, but would take the protection of other streams; we did not build it.

One `bench` run at `d55787e` had a resume p99 of 0.32 s, against 6.4 s before. Its seek p99 was 3.0 s, against 2.3 s.
