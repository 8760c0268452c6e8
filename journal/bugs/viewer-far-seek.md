# A seek far past a keyframe took up to 10 s

**Finder.** The model tester of the viewer page.

**Symptom.** With keyframes 11.6 s apart, a seek or an audio change took up to 10 s, and showed the earlier keyframe
with the target's time.

**Cause.** A playback starts at the keyframe, and the page waited for the relay's clock to deliver the video up to the
target.

**Fix.** If that clock is over 2.5 s from the target, the page locates at once with `playing=0` and the target as its
position. The planner then delivers the missing bytes in the plan's startup, and lengthens that on a full link. The
video is hidden until it is at the target.

**Test.** `test_seek_far_past_a_keyframe_does_not_wait_for_the_relays_clock` in `test_viewer_picture.py`.

**Cost.** One more `reconnect` for such a seek, and a short peak of its rate. On an overloaded machine, four seeks about
10 s past a keyframe of a 2 Mb/s title took 1.9 to 4.1 s. They took 4.0 to 7.2 s with relays capped at 5 Mb/s, and 7.5
and 9.6 s with the browser limited to 4 Mb/s, each without a stall.
