# A pause of all paths was taken for a drop of a shared link

**Finder.** Runs of the testbed on a busy virtual machine.

**Symptom.** A pause of 50 ms took a quarter from a long probe, and lowered a healthy link's limit.

**Cause.** The report had only the window's mean rate. Measuring every such drop twice had made real drops late.

**Fix.** Each origin reports in which 20 ms intervals a path delivered nothing, or the origin did not run. A slow link always serves some path, so an interval in which all
were silent is a pause, and only such a probe is repeated. A second paused probe counts. This does not cover a host that withholds single cores:
with 8 to 17% of steal time, 5 of 85 runs on `rural` still lowered a declared link's limit before its drop.

**Test.** `FalseDropTest.APauseOfAllPaths...` and the next two; `PathPaddingTest.ReportsTheIntervals...`.

**Cost.** A new field of `RegionDelivery`; origins of 0.2.0 report no pause. A drop that coincides with a pause is detected 0.3 s later.

## Two paused probes, and pauses of only some paths (open)

`PathExceptionTest.PausesInTwoLongProbesLowerNoLimit` and the next test show both as expected failures. Until the pause ends, the reports are those of a link that has dropped, so each further probe that is awaited delays a real drop by 0.3 s.

| Attempt | Effect on those tests | Cost |
|---|---|---|
| No paused probe counts | The first passes | A 40% drop that pauses in every probe was not detected within 10 s in 24 of 24 runs of the model, instead of within 0.90 s |
| A silent interval of any path is a pause | The second passes | The paths of a slow link are often silent in turn. Of 144 simulated drops, 35 took over 0.8 s instead of 11, and one took 1.04 s |

A false limit costs quality and a late one stalls films, so neither was kept.
