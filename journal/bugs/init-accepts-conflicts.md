# `init` accepted duplicate ports and data directories

**Finder.** The model testers of the operator's procedures and of the upgrade.

**Symptom.** Two nodes of one host could share a port, so one did not start, or a data directory, so origins
deleted each other's files.

**Cause.** Nothing compared the nodes.

**Fix.** `init` and `rotate` refuse both, and name the nodes.

**Test.** `test_init_checks_an_edited_configuration`.

**Cost.** None.
