# The viewer page retried a damaged title for good

**Finder.** The model tester of the clients, from reading.

**Symptom.** After `title_damaged` for a seek or a locate, the page said that the network had lost capacity and that playback would continue.

**Cause.** It took every status from 500 for a transient one.

**Fix.** `title_damaged` ends the playback with its own message, as in the library.

**Test.** `test_damaged_title_is_not_retried_as_a_lack_of_capacity`, which replaces the controller's reply in the page.

**Cost.** None.
