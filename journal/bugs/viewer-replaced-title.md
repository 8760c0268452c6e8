# A title that was replaced while its page was open hung

**Finder.** The model tester of the viewer page.

**Symptom.** With the second audio track chosen and a replacement that has one, Play gave a black picture. The duration
stayed the old one.

**Cause.** The page kept the tracks and the duration of the version that it had loaded.

**Fix.** Fixed before this record: the page reloads the title when a stream has another version.

**Test.** `test_title_that_is_replaced_before_play_gets_its_duration_and_tracks` in `test_viewer_controls.py`.

**Cost.** None.
