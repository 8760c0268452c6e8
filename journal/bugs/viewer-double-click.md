# A double click on Play started nothing and left a stream reserved

**Finder.** The model tester of the viewer page.

**Symptom.** The stream counted towards the viewer's limit until it was reclaimed.

**Cause.** The second click cancelled the play, and aborted the request whose reply names the stream.

**Fix.** The second click of a double click that started a play is ignored. A cancelled play awaits its reply and
releases the stream.

**Test.** `test_double_click_on_play_plays` and `test_cancel_before_the_reply_releases_the_stream` in
`test_viewer_navigation.py`.

**Cost.** None.
