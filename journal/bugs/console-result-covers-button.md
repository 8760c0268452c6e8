# A command's result covered a button of the console

**Finder.** A model developer, from a test that failed now and then.

**Symptom.** A button at the window's bottom lay under the result's notice, also when the keyboard selected it.

**Cause.** The notice stays at the bottom, and the browser took the area under it for visible.

**Fix.** The page's scroll padding is the notice's height, so a selected control scrolls above it.

**Test.** `test_result_covers_no_button_that_the_keyboard_selects`.

**Cost.** None.
