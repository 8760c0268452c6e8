# Broadcast masters, still passages and packaged ladders at ingest

**Problem.** Model testers found eight kinds of ordinary source that 0.3.0 published wrongly, with exit status 0 and no warning. FFmpeg 5.1
ignores or misreads what each of them states. Each now gives a right title, or a refusal with its cause.

## Still passages

A position is a decode time, and x264 gives each frame the presentation time of the frame two before it as its DTS. After a still, a keyframe's
position was therefore up to two stills early, and a still had no keyframe at all.

| Option | Result |
|---|---|
| Repeat pictures four times a second if any frame lasts over 1 s | Kept for encodes. A 6 s freeze in 180 s adds 0.5% to the top rendition. A copied ladder cannot have repeats |
| Recompute every DTS from the sorted presentation times | Not built. B-frames would get intervals of one tick, which the viewer page uses as durations, and right titles would change |
| Raise only a keyframe's DTS, if it lags 0.2 s more than the first frame's | Kept, for encodes and ladders. The duration follows the presentation times too |
| Limit the first frame's delay to 1 s in every title | Failed: the viewer page no longer showed the target of a seek in a ladder of 1 frame a second. Only a title that starts with a still is limited |

In Chromium, a seek to each of the seconds 0 to 58 showed the right picture in an encode with stills in the middle and at the end, in a ladder with
both, and in a ladder that starts with one.

Repeats had two side effects. They hid undecodable parts from the comparison with the source, which now also checks the decoded frames. And the
encode took 188 MB instead of 117 MB. The guess was a queue that grows with the film; it was x264's tables for level 6.2, which it chose because
`interleave` leaves no frame rate. Slide shows of 0.3.0 state that level. x264 is now told the rate.

## Interlaced video

A frame for each field made 15 s of 576i with eight PCM tracks cost 35.6, 42.7 and 44.3 s of CPU time instead of 22.6, 26.1 and 26.3 s, and 9% more
bytes. That includes the scans for combing and for data in PCM. The host stole 9% of the CPU time.

The first version trusted the file's flags. At the field rate, a wrong field order makes motion jump back and forth, which 0.3.0 never did, and
progressive film in an interlaced master would pay the cost for nothing. So `idet` examines each picture first. It takes a sharp test pattern
for interlaced, which costs only time.

## Visible area

FFmpeg 5.1 exposes neither MXF's display rectangle, nor `clap`, nor Matroska's crop, so ingest reads those headers. It also rounds H.264's
left crop down, and ignores HEVC's default display window, unless options say otherwise. MPEG-2's pan and scan window is not applied.

## Audio

- **Data in PCM.** Noise at full scale has a 16-bit preamble once in 25 hours, so one is no evidence; four in a second are. AC-3 is decoded. FFmpeg
  can decode Dolby E but not encode it, so a conversion could not be tested, and it is omitted or refused.
- **Dual mono.** A recording changes its mode between programs, so each frame's header is read. Encoders also mark plain mono as dual, so equal
  channels stay one track. MPEG audio and AAC were checked with whole files; AC-3's mode 1+1 only with headers, because FFmpeg cannot write it.
- **Silent pairs.** `silenceremove` returns nothing for a sound that is above its threshold from the first sample, so 0.3.0 omitted such a pair.
  Every test tone had begun at a zero crossing. `astats` replaces it.
- **CMAF.** FFmpeg presents video with negative composition offsets two frames late, so separate audio led by 80 ms until that was corrected.

## Subtitles

FFmpeg's CEA-608 decoder put CC2's text into CC1, and showed a pop-on caption of an SCC file when its line began, not at its end-of-caption code.
Ingest therefore decodes the byte pairs itself. To get them from any video codec, it encodes the video at 16 × 16 and reads x264's messages.
Teletext goes through FFmpeg's libzvbi, page by page. In a transport stream FFmpeg counts from the first mapped stream, which moved the
first teletext cue to 0 until the origin was given explicitly.

Subtracting the master's timecode whenever the first cue is later would shift a right file for a master that starts at 00:00:10:00. The origin is
instead the candidate with which the cues fit. Without a stated timecode, 10:00:00 is not guessed, because masters also start at 09:59:30.

Of 35 variants of an SRT, an SCC and a TTML file (encodings, line endings and the like), 32 gave the same cues; the three empty files gave no track.

## Playlists

FFmpeg can read HLS and DASH, but would then open any file that a playlist names, and ingest could not tell whether a segment has changed.
Ingest parses both, joins each track's segments into a file, and continues as with `--ladder`. Only packages from FFmpeg and synthetic playlists were tried.

## Unchanged titles

Ten ordinary sources and ladders that 0.3.0 had published stayed `unchanged`, and a new build of each had the same version. A 720p source cost 23.0 to 27.0 s
of CPU time, and 24.8 to 27.6 s before. The build record has no algorithm version, since that would encode a whole archive again, so a wrong
title of 0.3.0 stays until it is ingested with `--force`; see [archive-ingest.md](archive-ingest.md).

## Next

Real samples of Dolby E, CEA-708, OP-47, WebVTT in MP4, and packages from other packagers. The first four are reported, not converted.
