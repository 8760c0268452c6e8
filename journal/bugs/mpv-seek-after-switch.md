# After a rendition switch, mpv's seek missed its target (partly open)

- **Finder:** the model tester of the clients.
- **Symptom:** After a seek, a downgrade or an upgrade, and another seek, mpv played 38 s from its target or showed no picture for 43 s.
- **Cause:** libavformat bounds a search by the offsets and timestamps that earlier searches found. A switch changes which bytes the later offsets name.
- **Fix:** A request for an offset that the relay cannot have reached is a seek, and removes the switches. Searches therefore see the first rendition, and
  the plan switches again at the next keyframe if it must. Forbidding a switch before an offset that has been served was rejected: each search reads the
  tail, so no downgrade would remain.
- **Still open:** A request for a nearer offset may be a reconnection, which must get the bytes after the switch, and mpv marks neither. mpv serves most such
  seeks from its cache, but a step of a search can land there.
- **Test:** `OffsetSeekTest.AnOffsetPastTheSentBytesNamesTheSameByteAsBeforeASwitch` and `AReconnectionKeepsASwitchThatThePlayerHasPassed`.
  `ANearOffsetNamesTheSameByteAsBeforeASwitch` is an expected failure.
- **Cost:** A downgraded stream sends its first rendition up to the keyframe after such a seek. Speed was not measured.
