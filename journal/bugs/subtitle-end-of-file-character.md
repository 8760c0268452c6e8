# The last subtitle showed a control character

**Finder.** The model tester of archive files gave the lead.

**Symptom.** A subtitle file that ends with the byte 0x1A, as those of DOS and of Windows' `copy` do, had that byte in its last cue.

**Cause.** It was read as text.

**Fix.** It is removed, as the byte order mark is.

**Test.** `SubtitleCuesTest.TheEndOfFileCharacterOfDosIsNoText`.

**Cost.** None.
