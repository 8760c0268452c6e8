# A nearly full origin delayed the detection of a shared link's drop (partly open)

**Finder.** The model tester of the shares.

**Symptom.** With one origin and two regions, a 40% drop of one region's link was detected after up to 3.7 s.

**Cause.** The other region's media took the capacity that the drop freed, and padding may fill only 87% of an origin. A long probe then offered no more than the link carried, so it
showed no shortfall, although its path waited 50 to 100 ms longer than the other. Of two suspects, the weaker also got the padding first.

**Fix.** A suspect with a standing queue of its own counts as having had its whole offer. Suspects get padding in the order of their evidence.
Late detections in 72 simulated runs each, on `ideal`, `regional` and `rural` at `byte_scale` 1/4:

| The origin | Before | After |
|---|---|---|
| Is nearly full | 16, up to 2.9 s | 1, after 1.4 s |
| Dropped 0.5 s earlier | 27, up to 3.7 s | 8, up to 1.7 s |
| Dropped 5 s earlier | 27, up to 3.2 s | 15, up to 1.3 s |

No run stalled. In the late ones that we traced, the origin's own queue limited the path to about the link's rate, so both paths waited equally long. The origin's reports then do not show the second bottleneck.

**Test.** `busy_origin_test.cc`, with an expected failure for the rest.

**Cost.** Not measured.
