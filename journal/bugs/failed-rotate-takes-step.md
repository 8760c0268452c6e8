# A `rotate` that failed had taken its step

**Finder.** The model tester of the operator's procedures.

**Symptom.** After two runs that failed for a duplicate port, the next took step 3, and no host had the files of steps 1 and 2.

**Cause.** The command changed the secret's files before it checked the configuration.

**Fix.** It first checks the configuration and writes the hosts' files of the present step.

**Test.** `test_rotate_takes_no_step_with_an_invalid_configuration`.

**Cost.** The hosts' files are written twice. A write that fails only the second time leaves the step taken, and the error says to run `init`.
