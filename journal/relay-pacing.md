# Pacing in the relay

**Problem.** A relay must follow two schedules for each stream with about two writes a second, serve
a starting stream whose guard time is 0.5 s, and favor that stream when a link slows down. Only the
chosen design was built; the alternatives below were rejected by reasoning.

- **Steps on a shared tick**, not a timer for each stream or kernel pacing. A 20 ms tick bounds timer
  wakeups at 50 a second for any number of streams. `SO_MAX_PACING_RATE` would put the queue in the
  socket, where no deadline or rendition switch can reach it.
- **One step serves both hops.** With an origin lead shorter than the step, the bytes that are due have
  not been fetched yet. Sending what is there would double the lag, so the write waits for its read, for
  one step at most. The lag is then one step plus one round trip, which a core test asserts.
- **A pacer in front of each link.** TCP shares a slow link equally, whatever the deadlines. The pacer
  admits 25 ms of bytes, so the rest waits in a deadline queue. In the core test, with a link at 62% of
  the demand, a new stream stays within 0.3 s of its schedule while the 48 old ones share the shortfall.
- **Catching up at twice the rate.** A pure deadline order would give the whole link to one viewer that
  reconnects far behind.
- **One read in flight for each stream**, so that reordered replies need no reassembly. It limits a
  stream to 512 KiB for each round trip: 200 Mb/s at 20 ms.

**What did not work as planned.** Reads merge only when the relay holds a few seconds of a stream. We
assumed that it would, but plans on uncongested links have only the 0.5 s lead: a relay with 250 viewers
made 3,348 reads for 3,386 writes. In the first run of the evening peak (`byte_scale` 1/16, quiet 32-core
machine), the controllers began to fail over about 45 s in, and late in that run relay workers used 14
cores and origin workers 4.8.
