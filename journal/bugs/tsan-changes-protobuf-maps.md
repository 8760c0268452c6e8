# A controller crashes under ThreadSanitizer

- **Finder:** a model tester, who ran `bench` with the executable of the `tsan` preset.
- **Symptom:** Each controller crashes in `MapFieldBase::Destruct` when it frees a node's `PathReport`.
- **Cause:** With `__SANITIZE_THREAD__`, protobuf's `map_field.h` adds two members to that class. Debian's library was built without them, so it reads the wrong offsets of a map in an arena.
  No other preset has that mismatch, and the unit tests do not reach it.
- **Not fixed.** For one run, the executable was linked with an empty `MapFieldBase::Destruct`. ThreadSanitizer then reported nothing for a `bench` with a relay's kill, nor for audit queries beside compactions.
  `bench-control` with two restarts of the leader needs no such change, and had no report either.
