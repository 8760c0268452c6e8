# The pages of a resource and a title ignored the cluster's status

**Finder.** The model tester of the console.

**Symptom.** A shared link with an unknown limit showed a limit and a demand. With a shard down, an origin's page showed
one share as the whole. A drained and stopped relay offered "Drain", and a taken-down title "Take down". A title's page
accepted a wrong token.

**Cause.** These pages read only the resource or the title. Neither has the settings or says whether a limit is known, a
title needs no token, and `unreachable_shards` was not read.

**Fix.** Both pages also poll `/v1/resources`, and choose between a command and its undo by the settings. The resource's
page omits an unknown limit and names missing shards. A command whose token is refused shows the sign-in form.

**Test.** `test_console_views.py`: the tests of the unknown limit, the stopped relay, the takedown and the wrong token.

**Cost.** One status request a second for each open page, as for the overview.
