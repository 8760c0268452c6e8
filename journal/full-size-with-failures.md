# The full size on starved hosts, and through failures of groups

**Questions for separate machines.** What do a node's slots and its host's steal time look like when a healthy link gets a limit? One machine cannot show that, because all its nodes
lose their CPU time together. Once that is fixed: does the full size hold with the default measurement, with one shard and with five, through two drops, and through the loss of ten
relays, of a site, and of two relays with the leader and a store? Two fifths of the size, with the same load on each host, answer the first question.
