# A drain copied no replaced version

**Finder.** The model tester of the operator's tools.

**Symptom.** A viewer was parked on a version that was then replaced. Both of its origins were drained, each drain exited with 0, and they were
stopped. The viewer could not resume.

**Cause.** Origins copied only current versions, and `drain` waited only for those.

**Fix.** While a drained origin answers and has a retired version of which fewer than two undrained origins have a copy, the first two origins in
the title's ranking copy it. `dependent_titles_by_origin` counts such a version, unless its origin is down or no connected origin can take it.
A second model tester found that the copy of a version that expired meanwhile was retried for ever; it is now cancelled.

**Test.** `RetiredVersionDrainTest`.

**Cost.** Such a drain takes longer, also if no stream has the version, and each new copy has a whole retention time, so recurring drains keep a removed title's files. Origins of 0.2.0 make no such
copy, so the drain then waits until they are upgraded or the version expires; `--for-restart` does not wait. Not measured.
