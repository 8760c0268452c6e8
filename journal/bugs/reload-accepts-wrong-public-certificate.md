# A reload accepted a public certificate that viewers refuse

**Finder.** The model tester of the guards.

**Symptom.** After a reload with a certificate for another name, or without its intermediate, every browser failed its handshake.

**Cause.** A reload checked only the public certificate's expiry.

**Fix.** It compares the names and the chain with those in use. The configuration need not state the name, and the host need not
trust the authority, so only a change for the worse is refused.

**Test.** `tests/integration/test_public_certificate_reload.py`, `test_reload_refuses_a_public_certificate_for_another_name`.

**Cost.** A change to wholly different names, or to a shorter chain of a private authority, needs a restart.
