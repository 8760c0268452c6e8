# `init` gave each relay and origin a failure domain of its own

**Finder.** A model tester, with the reproduction script for [added relays](added-nodes-outside-links.md).

**Symptom.** `init` wrote `failure_domain = "rack-N"` for relay N, and its name for each origin, although the documented default is the
host. So two relays of one host could hold a stream and its backup. A table that was copied for a new host kept the
original's domain: after two relays of 1 Gb/s were added to two of 10 Mb/s, all their backups lay on one small relay,
and 39 of 60 plays were refused.

**Cause.** `init` describes its cluster as a scenario, and a scenario has synthetic racks.

**Fix.** Without `--scenario`, `init` leaves `failure_domain` empty. No release had the defect.

**Test.** `test_failure_domain_defaults_to_the_host` in `test_init.py`.
