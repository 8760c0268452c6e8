# With a public certificate, no node started

**Finder.** The model tester of the operator's procedures.

**Symptom.** After the documented steps, all nodes exited for lack of `public.pem`.

**Cause.** `init` copied neither file, and every role loaded them.

**Fix.** `init` copies them to the hosts of controllers and relays, or warns that they are missing. Other
roles use them only if they exist.

**Test.** `test_only_controllers_and_relays_get_and_need_the_public_certificate`.

**Cost.** None.
