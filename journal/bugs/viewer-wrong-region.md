# A wrong region in one link blocked every title in its tab

**Finder.** The model tester of the viewer page.

**Symptom.** After `/#title=A&region=nowhere`, `/#title=B` was refused too.

**Cause.** The tab kept the region without a check.

**Fix.** A region from an earlier link is used only if `/v1/regions` does not rule it out.

**Test.** `test_wrong_region_affects_only_its_own_link` in `test_viewer_navigation.py`.

**Cost.** One request beside the title's, in a tab with a region.
