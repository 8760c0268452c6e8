# PCM sound that changes its sample rate is published at the wrong pitch

- **Finder:** the model tester of the operator's tools.
- **Symptom:** A DV tape that changes from 32 to 48 kHz was published with exit status 0, and a 1,000 Hz tone played at 667 Hz. Concatenated VOB files with 48 and 96 kHz LPCM did likewise.
- **Cause:** FFmpeg keeps the first rate of such a track, and the resampler then drops or pads samples to follow the timestamps. The comparison with the source looked only for missing sound.
- **Fix:** `ingest` refuses DV or DVD sound in which every decoded frame of a second overlaps the next, or leaves a gap, by over 4%. The message has the time.
  The first version applied that to all PCM, and a model tester showed that it refused a network camera's recording.
- **Test:** `SampleRateChangeTest`.
- **Cost:** The user must split such a file. A part of about a second or less is not noticed.
