# Streams lack backup capacity after a drop

- **Finder:** a model's review of the documents.
- **Symptom:** A drop is cleared down to the limit, and does not restore the spare. A later node failure was said to refuse failovers.
- **Experiment:** Nine simulated runs on `regional` dropped a full relay egress, relay ingress or origin by 40%, and killed another node of that role 17 s later. They had two or
  three such nodes, and six had only 512 KiB clients, whose floors are highest. None had a stall, a suspension or an overbooking, and the slowest failover took 0.36 s.
  Floors take at most 54% of a link, so the failovers are forced in and other streams are downgraded.
- **Not fixed:** Restoring the spare at the drop would downgrade viewers at once, to avoid downgrading them at a failure that may not come. After a deeper drop or two failures the floors
  can exceed what remains, and a failover is then refused, because P1 forbids the alternative. A relay whose origin fails still reads from another replica before the leader has reserved it.
- **Test:** `test_a_relay_failure_after_a_drop_keeps_every_promise`.
- **Cost:** None.
