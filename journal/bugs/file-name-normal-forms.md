# A file name in another Unicode normal form was not found

**Finder.** A model developer, with variants of sample files.

**Symptom.** A manifest row for a file that macOS had named was reported as missing. Subtitles whose name had another
form than that of their film were omitted silently.

**Cause.** Names were compared as bytes.

**Fix.** A name that does not exist is tried in the forms NFC and NFD.

**Test.** The first two tests of `InputFormTest`.

**Cost.** None. Title IDs are still compared as bytes.
