# The catalog lost its scroll position and the focus

**Finder.** The model tester of the viewer page.

**Symptom.** Back from a title showed the top of the catalog. After "Show more", Tab skipped the new titles.

**Cause.** The browser restored the position while the catalog was hidden. The button follows the titles that it adds.

**Fix.** The page restores the position itself, and moves the focus to the first new title.

**Test.** `test_catalog_keeps_the_focus_and_the_scroll_position` in `test_viewer_navigation.py`.

**Cost.** None.
