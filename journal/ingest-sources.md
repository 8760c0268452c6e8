# Discontinuities and subtitles at ingest

## Timestamp discontinuities

**Problem.** Two transport streams end to end, 600 s apart, gave 604 s of audio: FFmpeg closed the gap, but the
probe's end times did not, and the audio was padded to them.

Correcting only the probe would have left the rest to FFmpeg, which ignores forward jumps under 10 s and takes
its offset from whichever track jumps first. Splitting the file at a byte fails where the tracks jump at different
bytes. Ingest instead finds the segments in the packet list that it reads anyway, and remultiplexes with one offset
for each segment. Later steps see an ordinary file.

Remultiplexing a program stream as a program stream gave a title of 44,500 s. The intermediate file is therefore
always a transport stream, and ingest refuses it if it still has a discontinuity.

## Late audio

For a Matroska track that began 5 s late, ffprobe stated the file's start time, so the first fix padded the end
and not the start. The first packet's time is now used. Delays up to 1 s stay offsets, as before.

## Subtitles

FFmpeg 5.1 reads no cue after a WebVTT `STYLE` block, and does not escape `<`. Filtering its input and its output
would have been most of a parser, so SubRip and WebVTT are parsed here. ASS and `mov_text` pass through FFmpeg first.
Of 47 variants of three sample files (encodings, line endings and the like), 43 gave the same cues. The three
empty files, and ASS with bare carriage returns, gave a warning that names the file.
