# A viewer's text put control characters into the operator's terminal

**Finder.** The model tester of the guards.

**Symptom.** `events` and `status` printed CSI and OSC from a viewer's name.

**Cause.** Only C0 controls were escaped.

**Fix.** All JSON output also escapes DEL, C1, the line separators and the bidirectional controls, and the
commands quote any text that has an escape.

**Test.** `test_viewer_text_puts_no_control_character_into_the_terminal`.

**Cost.** One more pass over each JSON string; not measured.
