# A reload accepted a truncated secret and another host's certificate

**Finder.** The model testers of the operator's procedures and of the guards.

**Symptom.** After SIGHUP, the real tokens got 401, or every TLS client refused the node.

**Cause.** Any 16 characters were a secret, and the certificate's names were not checked.

**Fix.** A reload refuses a new secret without a final line break if the former file had one or the former
secret starts with it, and a certificate that is not valid for the node's `host`.

**Test.** `test_reload_refuses_truncated_secrets_and_the_certificate_of_another_host`.

**Cost.** A secret that is replaced by a reload needs a final line break if the former had one.
