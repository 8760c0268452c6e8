# A transport stream that was cut between packets was published

**Finder.** Recorded in `docs/ingest.md` as a limit.

**Symptom.** A `.ts` file cut at a multiple of 188 bytes became a shorter title with exit status 0, unless it replaced a
longer one.

**Cause.** These formats state no duration and have no trailer, and only a cut within a 188-byte packet was noticed.

**Fix.** `EndsWithinFrame` looks for a last PES packet that is shorter than it states, and for a decoder's error in the
last picture. FFmpeg's HEVC decoder reports none, so that picture is decoded again with bytes appended, which change
only a cut one. A last video packet without stuffing was rejected as evidence, because 1 in 184 complete files has one.
Recorders also stop within a frame, so `--allow-shorter` publishes such a file. That option is now also needed if no
controller can state the duration of the title that a file would replace.

The first version tried all three record sizes, and a model tester found that it refused up to a third of complete files: a
wrong size reads every 48th packet. It now takes the size that finds the most packets.

**Test.** `LastFrameCheckTest`, and `test_a_stream_that_ends_within_a_frame_is_published_only_on_request`.

**Cost.** The last 8 MiB or more are decoded once more. A cut between two frames stays undetected, and must:
`ACutBetweenFramesEqualsACompleteShorterFile` shows one that equals a complete file byte for byte. So does a trace that
is cut between lines.
