# Stopped cache fills never restarted after a recovery

- **Finder:** the model tester who rechecked the core's fixes. The fix in `journal/bugs/drop-evicts-used-fills.md` caused it.
- **Symptom:** After a 99.6% cap of the only origin was undone, 9 to 13 of 30 viewers of a pinned title were still suspended 77 s later, and others stayed on the lowest rendition.
- **Cause:** The first resumes took the origin's whole limit. A stopped fill had only the priority of an upgrade, so the fills that could serve every viewer never fitted again.
- **Fix:** A stopped fill restarts within the limit, and one of the lowest rendition goes first and may take the spare. The resume of a suspended stream is refused while a stopped fill would fit,
  which lasts until the next maintenance of the fills, at most 200 ms later.
- **Test:** `FillDropTest.StoppedFillsRestartAfterTheirViewersHaveResumed`.
- **Cost:** A resume can need one more retry. While fills are stopped, each resume also tries one placement for each link that they wait for; not measured.
  If a link recovers in steps smaller than a fill's rate, resumes could still take each step first; see [the later fix](small-steps-starve-stopped-fills.md).
