# Cache fills kept every viewer off an otherwise idle link

- **Finder:** simulation seed 4030008.
- **Symptom:** With no viewer in the cluster, 231 plays were refused for over 60 s on a link of 24 Mb/s.
- **Cause:** A fill's whole rate is its floor. Fills took the link's floor limit, the refused plays kept their title popular, and each finished fill was replaced by the next.
- **Fix:** Beside other fills, a fill starts or speeds up only if that leaves the title's top rate free within the floor limit.
- **Test:** `ClosureTest.FillsLeaveRoomForAViewerOnAnOtherwiseIdleLink`.
- **Cost:** On a link that carries only a few fills, fewer run at a time.
