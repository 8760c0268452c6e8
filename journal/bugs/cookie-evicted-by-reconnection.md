# A reconnection deleted the cookie of another playback

- **Finder:** the model tester of the clients.
- **Symptom:** With 24 URLs in a jar, reconnecting one made another get 410.
- **Cause:** The oldest cookie was deleted even if the reply only replaced one.
- **Fix:** Only a new cookie evicts one.
- **Test:** `test_reconnection_keeps_the_other_cookies_of_a_full_jar`.
- **Cost:** None.
