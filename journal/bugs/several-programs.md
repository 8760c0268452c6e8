# A multiplex got one program's video and another's audio

- **Finder:** The model tester of the catalog.
- **Symptom:** The default audio track belonged to another service.
- **Cause:** The probe ignored programs.
- **Fix:** A transport stream with audio or video outside the programs of its picture is refused, with the command that
  exports one.
- **Test:** `IrregularSourceTest.RefusesSeveralPrograms`.
- **Cost:** Such files need an export first.
