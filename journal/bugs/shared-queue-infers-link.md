# A path's share of a full backbone was taken for a new link

**Finder.** A model tester of the proofs; 1 of 8 runs of that scenario repeated it.

**Symptom.** With no fault, `origin-0->region-1` was inferred, which refused or downgraded a few streams.

**Cause.** Two paths were late in a short probe. The long probe padded only them, which filled the backbone: it carried 914 of 956 Mb/s, and all eight paths waited 14 to 26 ms. The two padded paths had a
shortfall, and the others too little traffic to be late.

**Fix.** A long probe's shortfall counts only if its paths have a queue beyond that of every wider link. A known link that carries less than its reservations is still measured, because its drop has a
deadline, unless the wider link is the only origin's. In simulation on `rural`, the `overlapping` cases of the drop matrix were then detected late in 2 of 30 runs instead of 10; that was measured together with
[the fix for busy origins](busy-origin-hides-shared-drop.md).

**Test.** `FalseDropTest.APathsShareOfAQueuedBackboneIsNoNewLink`.

**Cost.** An unknown bottleneck without a queue, behind a link that always has one, is left to late delivery.

**Open.** When most relays' ingress drops at once, the uplink can get a limit of 89% of their new total before their own probes end: 20 of 36 simulated runs. It costs admissions and quality, and stalled nobody.
Removing limits that near would also remove real ones, so they stay. `FalseDropTest.ExpectedFailureADropOfTheRelays...` shows it.
Two origins that probes fill can also give their uplink a limit of 80% of their total, as when one returns after a failure: 8 of 96 simulated runs, and 7 before. The two that we traced had one origin's queue without its report of a full link.
See [the attempt](full-origins-limit-uplink.md).
