# The event search omitted its last minute

**Finder.** The model tester of the console.

**Symptom.** Events from 10:35 to 10:35 omitted one of 10:35:16.

**Cause.** The input has minutes, and its value was sent as the minute's start.

**Fix.** "To" is sent as the last millisecond of the minute or second that it names.

**Test.** `test_events_until_a_minute_include_that_minute` in `test_console_views.py`.

**Cost.** None.
