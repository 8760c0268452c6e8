# Drain and Undo acted on another target

**Finder.** The model tester of the console.

**Symptom.** Under load, 2 of 25 clicks on Drain drained another relay. A double click drained two, and two clicks on
Undo undid two settings.

**Cause.** The tables were sorted again every second and their buttons were rewritten in place. The result banner, the
problem list and a removed row also moved other buttons under the pointer.

**Fix.** A ranked table keeps its order while the pointer or the keyboard focus is in it. A button is replaced, never
rewritten, so neither a press nor the focus passes to another command. Results are below the views. The second click of
a double click, and a click on a pending command, are ignored. For every other movement, `command_positions.js`
remembers where buttons were: if another command was at the pointer after it stopped, or up to 1 s before, the click is
not sent, and the console says so. A confirmation dialog for each command was rejected, because operators accept those
by habit.

**Test.** `test_console_commands.py`, on a cluster with 24 viewers. It sets the ranking in the status replies, so that
the reordering is deterministic.

**Cost.** A click within 1 s of such a movement must be repeated.
