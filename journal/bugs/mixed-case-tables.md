# `[[Relay]]` beside `[[relay]]` was an unknown key

**Finder.** The model tester of the operator's procedures.

**Symptom.** `init` refused the file with "unknown key relay".

**Cause.** Only one spelling of a key was mapped.

**Fix.** Arrays of tables are merged in the order of the file. Any other key that appears in two spellings is
refused with both lines.

**Test.** `test_init_checks_an_edited_configuration`.

**Cost.** None.
