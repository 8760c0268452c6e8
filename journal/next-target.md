# A million viewers at 5 Mb/s

**Questions for separate machines.** One machine ends at a few tens of thousands of viewers. How many of `scenarios/next_target.toml`'s million play through its release and the loss of a rack, and what stops
the rest? A fifth of it (two regions, with the whole load of each) first shows what a region costs, and whether one shard carries two of them.
