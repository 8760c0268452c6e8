# A failed download erased the saved subtitle choice

**Finder.** The model tester of the viewer page.

**Symptom.** After one failure, later visits had no subtitles.

**Cause.** The bookmark copied the menu, which a failure resets.

**Fix.** The bookmark has the viewer's last choice.

**Test.** `test_failed_subtitle_download_keeps_the_saved_choice` in `test_viewer_navigation.py`.

**Cost.** None.
