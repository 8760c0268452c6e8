# Where the time goes at the full size

**Question for separate machines.** With [relays taking the calls](relay-calls.md), does one shard carry 200,000 viewers through a relay's and the
leader's failure, how fast does it drain 120,000 simultaneous plays, and where does the time then go? One machine cannot answer that: it
saturates at about 3,000 TLS plays a second, most of it in the emulated devices and network.
