# A downgraded viewer got no rendition below its best

- **Finder:** a model's review of the planner.
- **Symptom:** A link recovered to 80% of the top rendition's rate, and its only viewer stayed at the lowest rendition.
- **Cause:** An upgrade tried only the best rendition.
- **Fix:** Once a plan is 20 s old, an upgrade takes the best rendition that fits. The delay gives precedence to complete upgrades, and limits the switches on a link that recovers in steps.
- **Test:** `AfterDropTest.ViewerGetsAnIntermediateRenditionUntilItsBestFits`.
- **Cost:** A viewer can see one more switch for each rendition of its ladder; not measured.
