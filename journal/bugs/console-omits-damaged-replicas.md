# The console's title page omits origins whose media is damaged

- **Finder:** the model tester of the operator's tools.
- **Symptom:** With every replica damaged, the summary ended with "on", and it stayed so after the repair.
- **Cause:** The page marked only members of `origins`, which lacks those with damaged media, and it loaded the title once.
- **Fix:** It lists both sets, and loads the title at each poll.
- **Test:** `test_title_page_follows_the_damage_of_its_replicas`.
- **Cost:** One more request for each poll of that page.
