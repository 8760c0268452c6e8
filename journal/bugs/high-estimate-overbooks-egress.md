# A burst of plays overbooked a relay's egress by 0.5%

Still open.

- **Finder:** a model's run of [the drop matrix](../final-matrices.md), case `egress10_idle_drop` on `rural`, once.
- **Symptom:** The link had dropped while it was idle. A play raised its reservations to 21.62 Mb/s, within the measured 22.22, but it carried 21.52.
- **Cause:** The estimate was over the margin of 3% too high. The run's logs were not kept, so we do not know why.
- **Tried:** 32 simulated seeds of the case pass. In the link model, counters that scatter by up to 128 KiB only lower the measured rate. No change was tried.
- **Test:** `test_estimate_error.py` repeats the case as an expected failure. It has not been seen to fail.
