# A long token hid the sign-in form

**Finder.** The model tester of the console.

**Symptom.** After a token of over 16 KB was pasted, the form did not return, also after a reload.

**Cause.** The controller answers 431 or resets the connection, and only 401 and 403 counted as a refused token.

**Fix.** A token over the header limit is refused without a request, and a 431 counts as a refusal.

**Test.** `test_wrong_token_leads_to_the_sign_in_form` in `test_console_views.py`.

**Cost.** None.
