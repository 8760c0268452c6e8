# Truncated files replaced complete titles

- **Finder:** The model tester of the catalog.
- **Symptom:** Half of an MPEG-TS, WMV, Ogg or DV file was published with exit status 0.
- **Cause:** The check of MPEG-TS accepted a multiple of any packet size. FFmpeg discards the stated duration of a short
  ASF file. Other formats state none.
- **Fix:** The last packets must have their sync bytes, an ASF file its stated size, an Ogg file its last page, and a DV
  file whole frames. A transport stream that is cut between packets is, byte for byte, a recording that was stopped, so
  it cannot be refused as a first publication. A file that states no duration now replaces a longer title only with
  `--allow-shorter`.
- **Test:** `TruncationCheckTest`, `test_a_transport_stream_replaces_a_longer_title_only_on_request`.
- **Cost:** An intended shorter replacement in such a format needs the option.
