# A right-button press on the seek bar froze the time

**Finder.** The model tester of the viewer page.

**Symptom.** The time stood still until the next click on the bar.

**Cause.** Any press counted as a drag, and the context menu takes the release.

**Fix.** Only the primary button drags, and a context menu ends a drag.

**Test.** `test_right_button_on_the_seek_bar_does_not_stop_the_time` in `test_viewer_navigation.py`.

**Cost.** None.
