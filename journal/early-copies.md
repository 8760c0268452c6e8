# When copies open, and which yield

## Fills filled the origins

**Problem.** At [the full size](full-size-with-failures.md), `plan scenarios/full_size.toml` queued 8,417 plays from 248 s on. We assumed that the viewers had filled the origins of the popular titles.
A dump of all origins showed otherwise: at 240 s each had 81 or 82% reserved with its spare, and 20 s later nearly all had 98 to 100%, while the fills had grown from 556 to 2,407.

A title was cached once its audience took a quarter of its origins' *free* rate. Its windows then caught up at hundreds of Mb/s each, which took that free rate. So every title that shared
one of those origins became popular too, and so on. The fills precede plays.

One `plan` run each. A change is a log record with the cause `cache_fill`, which the leader must plan.

| Policy | Queued of 540,161 | Changes; most in one second | Highest demand of an origin, every 10 s | Redirected |
|---|---|---|---|---|
| Before | 8,417 | Not counted | 100% | 5.0% |
| The spare's bound is made exact once in each block; the rows below include this | 13,406 | 19,964; 1,876 | 100% | 4.9% |
| 25% of the limit does not count as free, down to a remainder of 8% | 1 | 8,878; 645 | 99% | 7.5% |
| 40%, and 4% | 0 | 11,960; 650 | 99% | 10.0% |
| 40%, and 8% | 0 | 6,116; 195 | 89% | 7.8% |
| **The same; the rate of catching up counts as free, and takes about half of what is** | 0 | 6,195; 226 | 86% | 7.6% |

The threshold is now constant while the origins are 52 to 92% full, so no fill can lower it there. Titles cross it one after another as their audiences grow, which spreads the changes.
A rate limit on new copies was not needed. The price is more redirects, because more plays have a copy to go to.

The bound of the spare was stale: after accelerated windows had slowed, one origin seemed to keep 45% as spare and carried 11 to 37%, while the others carried 53 to 79%. The exact bound balances them, but by itself only delays the cascade.

## Seek copies took the space of the next cohort

**Problem.** `benchmarks/ingested_release` admitted 599 of 600 plays in one run and 499 in another. We suspected the varying sizes, the origins' disks and the busy machine. The cause was the ledger time at which the release began,
which depends on how long `ffmpeg` takes. The title's cohorts have 64 s, and its windows are mostly the margin of 16 MiB. Seek copies filled the caches in the first second. If a second cohort began during the release and a relay failed, that cohort had no space
for a second copy, and its uncached backups filled the origins.

Unused seek copies now yield to a cohort that plays are joining. Real processes, with the release at a chosen time after a cohort's start:

| Start | Before | After |
|---|---|---|
| 24 s | 600 | |
| 42 s | 492 | 600 |
| 52 s | 331 | 600 |

Not built: a margin that follows the audience's buffers. It would make this title's windows a fifth as large, but the margin is part of what a logged reservation implies.
