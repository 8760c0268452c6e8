# The viewer page refused a valid token

**Finder.** The model tester of the clients.

**Symptom.** With a token for the viewer "josé", the page asked to sign in. `play` accepted it.

**Cause.** The page refused every token that is not ASCII, because `fetch` takes only single bytes in a header.

**Fix.** It sends the token's UTF-8 bytes. The console still names such a character when a controller refuses the token.

**Test.** `test_token_of_a_viewer_that_is_not_ascii_plays`.

**Cost.** None.
