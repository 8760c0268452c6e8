# Renditions that splice by concatenation

## Problem

A relay changes rendition by reading from another file at a keyframe, and never parses media. The
result must be valid MPEG-TS. Separately multiplexed renditions disagree at a keyframe in their
continuity counters, and in how much audio precedes it.

## Options

Only the last was built.

1. **Set the discontinuity indicator at each keyframe.** A demuxer may then reset its clock every
   2 s, and the audio problem remains.
2. **Insert empty packets.** A packet without payload does not advance the counter.
3. **Remultiplex.** FFmpeg writes all renditions and one copy of the audio into one file. The
   packager gives every rendition the same audio packets after the same frames, and spreads the last
   frame of each GOP over as many packets as return the video counter to 0. That adds 7.5 packets a
   GOP on average, or 5.6 kb/s.

## Decisions that followed

- An existing ladder may mix profiles with and without B-frames, so that its DTS values differ and a
  splice could step backward. Every rendition gets the earliest DTS of any.
- A container's keyframe flag also marks the recovery points of an open GOP, so the packager reads
  NAL unit types.
- Encoded renditions differ in CRF and not in picture size, so no decoder is reconfigured at a
  switch. The price is encoding time, and quality in the lowest rendition. On a noisy test pattern the
  mean rates were 1, 0.73, 0.36 and 0.25 of the top.
- FFmpeg exits with status 0 on a truncated file. Ingest first reads all packets without decoding, and
  compares their end with the stated duration, so the refusal comes before any encoding.

The unit tests switch rendition at every keyframe, and require no FFmpeg warning, every frame, and
decoded audio identical to that of an unspliced rendition. ffmpeg, mpv, VLC, GStreamer and Chromium
each played across a live downgrade.

## Tried without gain

Small clips were slow on a busy machine, and FFmpeg's 32 threads for each filter and encoder were
the suspect. With one thread each, a 4 s clip took 1.5, 1.2 and 1.4 s against 1.8, 1.3 and 1.1 s, so
FFmpeg's defaults stay.
