# `systemctl reload` failed on a minimal system

**Finder.** The model reviewer of the design, by reading.

**Symptom.** `ExecReload` runs `/bin/kill`, which such a system lacks.

**Cause.** The package did not depend on `procps`.

**Fix.** It does now. This was not run under systemd.

**Test.** `test_package_depends_on_the_program_that_reloads_a_service`.

**Cost.** One more dependency.
