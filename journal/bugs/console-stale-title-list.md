# The console's title list was stale

**Finder.** The model tester of the console.

**Symptom.** A takedown or its undo did not change the list.

**Cause.** The list was loaded once, with the page.

**Fix.** It is loaded whenever its view is opened.

**Test.** `test_title_page_and_list_follow_a_takedown` in `test_console_views.py`.

**Cost.** None.
