# No run on real processes failed on `max_measured_overcommit_s`

- **Finder:** a model's review of the checks.
- **Symptom:** Reservations could exceed a link's measured rate for any time, and only the simulation failed.
- **Cause:** `bench` only reports the figure, because a busy host lowers `measured`, which by design sheds nothing.
- **Fix:** Partial. The matrices and the soak, which need an idle machine, fail above the simulation's 2 s. `bench` itself still does not. A soak with 89 faults
  had 0.64 s, but runs on starved cores had 1.1 to 5.5 s with no fault, so as a violation it could fail any test on a busy host.
- **Test:** `test_benchmark_checks.py`; `MeasuredOvercommitTest` is expected to fail.
- **Cost:** None.
