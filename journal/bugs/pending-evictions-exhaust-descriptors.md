# Pending evictions exhausted a controller's descriptors

- **Finder:** `scenarios/full_size_burst.toml` on 128 machines, at `2ccfb0bd`.
- **Symptom:** With an `RLIMIT_NOFILE` of 20,000, the standby logged "accept: Too many open files" and terminated
  with an exception from `eventfd_select_interrupter`.
- **Cause:** A server kept a connection past 94% of the limit whenever an eviction was pending. An evicted connection's own thread
  closes it, and those threads lacked CPU time, so the accepting thread used every descriptor. The next `io_context` could not be constructed.
- **Fix:** A server refuses a connection past 97% of the limit, whatever is being evicted. Initiated connections already had that limit.
- **Test:** `LowDescriptorLimitTest.PendingEvictionsLeaveDescriptorsForFiles`.
