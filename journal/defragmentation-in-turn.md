# Store members defragment in turn

**Problem.** All members reach 80% of the quota together, and a defragmentation blocks its member. With the supervisors paused during the fill, a model
tester saw several members defragment at once.

| Option | Result |
|---|---|
| A lock in etcd | Rejected by reading. Under the NOSPACE alarm, etcd refuses the write that takes it |
| A time slot for each member | Rejected. A defragmentation's duration has no bound, and the clocks may differ |
| Announce the intent in the supervisor's state, then read the others' | Chosen. In the same experiment, at most 1 of 3 members defragmented at a time |

A supervisor that does not answer within 1 s counts as idle, because the member must shrink even while another is down. A partition of only the
supervisors' HTTP ports can therefore still let two defragment at once.
