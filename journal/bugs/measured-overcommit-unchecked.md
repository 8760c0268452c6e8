# No run on real processes failed on `max_measured_overcommit_s`

- **Finder:** a model's review of the checks.
- **Symptom:** Reservations could exceed a link's measured rate for any time, and only the simulation failed.
- **Cause:** `bench` only reported the figure, because a busy host lowers `measured`, which by design sheds nothing.
- **Fix:** `bench`, `check`, the matrices and the soak exit with 1 above the simulation's 2 s. A soak with 89 faults had 0.64 s, but runs on starved cores had 1.1 to 5.5 s
  with no fault. So the figure is not in `violation_count`, and the `run_bench` fixture accepts this one error: the integration tests check what they checked before, and no more.
- **Test:** `MeasuredOvercommitTest` and `test_benchmark_checks.py`.
- **Cost:** `bench` on a host that lacks CPU time can exit with 1 where it exited with 0. The message names that cause.
