# A controller without the store served a taken-down title's subtitles

**Finder.** The model tester of the operator's tools, by reading.

**Symptom.** After `takedown` had succeeded, a standby that was cut off from the store answered 200 for the subtitles.

**Cause.** It checked only the settings that it had read.

**Fix.** After 2 s without a batch it answers 503, unless all controllers of its shard answer and none is over a second ahead, as when the store is down.

**Test.** `test_controller_without_the_store_serves_no_subtitles_of_a_taken_down_title`.

**Cost.** No subtitles while the store and a controller of the shard are both down.
