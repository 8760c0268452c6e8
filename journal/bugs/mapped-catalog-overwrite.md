# Overwriting a catalog file killed the controllers

**Finder:** The model design review.

**Symptom:** `cp` onto a file of `catalog.directory` killed both controllers with SIGBUS.

**Cause:** The file stayed mapped, and an access past the end of a truncated file raises that signal.

**Fix:** The index is read when the file is opened, and a ladder when its title is first used. A ladder that
fails is read again after a second, so the title returns once the copy is complete.

**Test:** `CatalogSafetyTest.TitlesSurviveAnOverwriteOfTheirFile`.

**Cost:** Processes on one machine no longer share the ladders of generated titles, and each keeps one
descriptor for each file. Not measured.
