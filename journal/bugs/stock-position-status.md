# `stream.ts` answered a position past the end with 416

- **Finder:** the model testers of the clients and of the guards.
- **Symptom:** 416 with `Content-Range: bytes */0` instead of 422.
- **Cause:** The play's refusal was encoded as that of a locate.
- **Fix:** It is encoded as that of a play.
- **Test:** `test_position_past_the_end_is_no_unsatisfiable_range`.
- **Cost:** None.
