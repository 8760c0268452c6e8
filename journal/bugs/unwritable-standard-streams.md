# Commands aborted if they could not write a message

- **Finder:** the model tester of the clients.
- **Symptom:** `wavelength play 2>&1 | head -1` ended with SIGABRT, and left its stream to time out. Other commands
  aborted likewise, or exited with 0 although their output was lost.
- **Cause:** `fmt::print` throws after a failed write. Nothing checked the last flush of standard output, and a closed
  standard descriptor was reused for the next socket or file.
- **Fix:** Diagnostics, and output of worker threads, use functions that do not throw. `main` turns a failed write of
  the output into status 1, and first occupies closed standard descriptors.
- **Test:** `test_standard_streams.py`.
- **Cost:** None.
