# Padding took half of an origin's link while media waited

**Finder.** The developer of the network, while tracing a false limit.

**Symptom.** One origin, two busy relays, `regional`, `byte_scale` 1/4, a drop from 300 to 183 Mb/s. The probes set a limit of 169 Mb/s after 0.3 s. For the
next 3 s, media got 40 to 65% of the link, and late delivery then lowered the limit to 105, 92 and 79 Mb/s in 3 of 3 runs.

**Cause.** `ss` showed two media connections with unsent bytes beside eight padding connections, and TCP shares a link equally. Padding yielded only to a queue of
30 ms or to media that used its pacing rate. BBR kept the queue at 5 to 20 ms, and the media waited for its sockets and not for the pacer. Each probe then
replaced the media that the last had displaced.

**Fix.** `UnsentMediaDetector` tells when half of the connections to a region keep having unsent bytes. The origin's own probe then fills only gaps, and a short
path probe adds at most a tenth of its offer. No padding at all would hide a drop whose queue BBR keeps short. Media then got 65 to 97% from 1 s after the drop,
and none of the first three runs had a second limit. Of ten later ones, three still had one
from late delivery, without a stall in the two that were checked.

**Test.** `padding_priority_test.cc`.

**Cost.** While media waits, probes prove little beyond it, so fewer plays are admitted. Not measured.
