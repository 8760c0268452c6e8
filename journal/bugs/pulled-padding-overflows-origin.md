# Padding that relays pulled overflowed the only origin's link

**Finder.** The model tester of the ledger.

**Symptom.** One origin of 200 Mb/s, four regions of one relay with an ingress of 1 Gb/s, no fault: late delivery limited a healthy ingress by 98%, and viewers stalled, in 6 of 6 runs.

**Cause.** The relays' ingress probes could not pass, so they pulled padding most of the time. A source granted its whole idle rate, which omitted its own padding and media that had just begun.

**Fix.** `PaddingBudget` keeps one virtual queue for grants, pushed padding and media, and grants nothing beyond 20 ms of it. It drains at 90% of the limit, because
a relay's egress also carries requests and acknowledgements. All rows have [padding that yields to waiting media](padding-outcompetes-waiting-media.md), on an idle machine.

| Budget | Runs with a stall or a change |
|---|---|
| None | 5 of 8 |
| 100% of the limit; only an origin counts its media | 8 of 24 |
| 90%; only an origin counts its media | 2 of 16 |
| 90% (chosen) | 1 of 16: one downgrade, no stall |
| 80% | 0 of 16. Not chosen, because full relays would have too little padding for each other's probes; that was not measured |

**Test.** `padding_budget_test.cc`; the rest is an expected failure in `test_pulled_padding.py`.

**Cost.** An ingress that only busy sources can fill measures less. Not measured.
