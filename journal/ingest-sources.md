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

## Gaps in other containers

A recording that has been remultiplexed to Matroska kept its 600 s jump as a still picture, with a warning; as MP4 it did so
silently, because that format extends the packet before the jump. These timestamps only increase, so one pass over the sorted
packet times finds the gaps, and the offset is a function of the time. An offset by packet index, as for transport streams, would be
wrong here: FFmpeg guesses Matroska's decode times, which jump two packets after the presentation times. A gap counts only with
audio on both sides, since a slide show has gaps too.

## Changes of the audio

FFmpeg keeps its first decoder when a program map gives a PID another codec, and ffprobe lists none of the later packets. The rest of the
title was silent. Ingest therefore reads the program maps itself, cuts the file where one replaces a stream, converts each part's audio
to PCM, and joins the parts as at a discontinuity. Parts whose timestamps overlapped by 80 ms were 94 ms out of sync until each
cut was made a discontinuity.

Following each program map by itself missed recordings whose maps have different PIDs, and a cut at the sync byte made the parts
of a Blu-ray stream look truncated. Stream types are now followed by PID, and cuts are at whole records.

The test of that found another defect: FFmpeg restarts its filters where the channels change, so `apad=whole_dur` padded 8 s of video
to 12 s of audio. The padding now follows timestamps. Late audio loses its first frame for that.

## Late audio

For a Matroska track that began 5 s late, ffprobe stated the file's start time, so the first fix padded the end
and not the start. The first packet's time is now used. Delays up to 1 s stay offsets, as before.

## Subtitles

FFmpeg 5.1 reads no cue after a WebVTT `STYLE` block, and does not escape `<`. Filtering its input and its output
would have been most of a parser, so SubRip and WebVTT are parsed here. ASS and `mov_text` pass through FFmpeg first.
Of 47 variants of three sample files (encodings, line endings and the like), 43 gave the same cues. The three
empty files, and ASS with bare carriage returns, gave a warning that names the file.
