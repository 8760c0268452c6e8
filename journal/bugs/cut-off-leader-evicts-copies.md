# A leader that was cut off from its relays evicted their cache copies

- **Finder:** the model tester of the core.
- **Symptom:** A leader lost its relays and origins for 4 s. It evicted every copy before the standby took over, and 44 of 80 viewers were suspended.
- **Cause:** The fills of a relay ended as soon as it counted as down, which takes 2 s, although it still served their users.
- **Fix:** A copy with users stays. It ends when its relay returns without it, or when its users have failed over or vanished.
- **Test:** `test_cached_viewers_keep_playing_through_a_fault[leader_partition]`.
- **Cost:** The unfinished fills of a failed relay hold their origin's capacity until its viewers have left it, which takes 9 s for one that does not call. If nobody hears a relay for 9 s, its viewers still
  lose their reservations, and then its copies end.
