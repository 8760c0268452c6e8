# Journal

Each entry has one design decision: its problem, the options that were tried with their numbers, and the choice. An entry is not updated when the code changes,
so [the manual](../README.md#documentation) holds where they differ. [`bugs/`](bugs/) has one entry for each fixed defect.

## Schedules and formats

| Decision | Status |
|---|---|
| [Precomputation speed](precomputation-speed.md) | In use |
| [Joining a stored schedule](joins.md) | In use |
| [Catalog size and keyframe spacing](catalog-size.md) | In use |
| [Renditions that splice by concatenation](spliceable-renditions.md) | In use |
| [Synthetic titles: random access without an index](synthetic-titles.md) | In use |
| [The least client buffer](least-client-buffer.md) | In use |
| [Segments on the same schedule](segments.md) | In use |
| [What a segment player does not say](segment-skips-and-pauses.md) | In use |
| [CMAF from the paced stream](cmaf.md) | In use |

## Admission

| Decision | Status |
|---|---|
| [One primitive for start, seek, resume, failover and renegotiation](one-plan-primitive.md) | In use |
| [The ledger: representation and speed](admission-ledger.md) | In use |
| [The ledger's unit](ledger-unit.md) | In use |
| [A path as a list of claims](claims.md) | In use |
| [One table of plan options](plan-options.md) | In use |
| [Narrow interfaces in the planner, and which mechanisms can go](planner-interfaces.md) | Partly replaced by [wait-lists](wait-lists.md) |
| [One order of waiters](wait-lists.md) | In use |
| [Filling the links](admission-tuning.md) | Partly replaced by [wait-lists](wait-lists.md) |
| [Bursts of plays, and resumes after a mass pause](bursts.md) | Partly replaced by [wait-lists](wait-lists.md) |
| [No change enters the log over capacity](log-order.md) | In use |
| [Admissions that outlive their capacity check](stale-admissions.md) | In use |
| [Backups at the lowest rendition](floor-backups.md) | In use |
| [Varying floors](varying-floors.md) | In use |
| [Scene downgrades](scene-downgrades.md) | In use |
| [Cache windows](cache-windows.md) | In use |
| [Seeks ahead of a cache fill](seeks-ahead-of-a-fill.md) | Partly replaced by [cache-windows](cache-windows.md) |
| [The next episode replaces its stream](replaced-streams.md) | In use |
| [The relay that a viewer calls](preferred-relay.md) | In use |
| [Admission by CPU load](cpu-admission.md) | In use |
| [Moving fractions of an origin link between shards](link-shares.md) | In use |
| [A fairer baseline than `peak`](baseline-policies.md) | In use |
| [Window memory](window-memory.md) | In use |
| [When copies open, and which yield](early-copies.md) | In use |
| [The cost of planning with windows](window-planning-cost.md) | In use |
| [Why five shards were worse than one](five-shards.md) | In use |

## Starts and seeks

| Decision | Status |
|---|---|
| [A short startup](start-bursts.md) | Partly replaced by [start-on-data](start-on-data.md) |
| [A start that waits only for its data](start-on-data.md) | In use |
| [The round trips before a media request](start-round-trips.md) | Partly replaced by [relay-calls](relay-calls.md) |
| [Stalls in a stream's first seconds](startup-stalls.md) | In use |
| [Stalls after a mass seek](mass-seek.md) | In use |
| [Filler against slow start](slow-start-filler.md) | In use |

## Capacity measurement

| Decision | Status |
|---|---|
| [Token buckets, handshakes and inflated proofs](buckets-and-handshakes.md) | In use |
| [Capacity on hosts that lose CPU time](starved-hosts.md) | In use |
| [Origins' disks as a resource](disks.md) | In use |
| [Measuring capacity with the media itself](measuring-with-media.md) | In use |
| [Shared links, shards and late paths, measured with the media](shared-links-with-media.md) | In use |
| [Measuring links](capacity-probes.md) | Replaced by [measuring-with-media](measuring-with-media.md) |
| [The cost of probes](probe-cost.md) | Replaced by [measuring-with-media](measuring-with-media.md) |
| [Faster detection, two-way drops, and the queue that padding leaves](faster-drop-detection.md) | Replaced by [measuring-with-media](measuring-with-media.md) |
| [Estimates on slow links, deep drops, and pacing during a drop](slow-links.md) | Replaced by [measuring-with-media](measuring-with-media.md) |
| [Probes that passed on a dropped egress](uneven-acknowledgements.md) | Replaced by [measuring-with-media](measuring-with-media.md) |
| [Padding that an origin pushed into full relays](padding-into-full-relays.md) | Replaced by [measuring-with-media](measuring-with-media.md) |
| [Measuring shared links](shared-link-measurement.md) | Replaced by [shared-links-with-media](shared-links-with-media.md) |
| [A shared link's measured rate is a proven lower bound](proven-rate.md) | Replaced by [shared-links-with-media](shared-links-with-media.md) |
| [When a measured rate may be reserved](valid-measurements.md) | Partly replaced by [shared-links-with-media](shared-links-with-media.md) |
| [Overbooking without a capacity drop](overbooking-without-a-drop.md) | Partly replaced by [shared-links-with-media](shared-links-with-media.md) |
| [Failovers that waited for measured capacity](failovers-and-measured-capacity.md) | Partly replaced by [shared-links-with-media](shared-links-with-media.md) |

## Drops

| Decision | Status |
|---|---|
| [Clearing a drop with less harm](renegotiation.md) | In use |
| [Stalls and false failovers after a capacity drop](young-streams-in-a-drop.md) | In use |
| [The quality that a drop removes from small clients](small-buffer-drops.md) | In use |
| [The suspensions of a deep drop](deep-drop.md) | In use |
| [The backlog of a deep drop](deep-drop-backlog.md) | In use |
| [Why suspended streams did not resume](deep-drop-prefetch.md) | In use |
| [Streams that stay on a slow origin](slow-origins.md) | In use |
| [Silent origins and late cache fills](late-origins-and-fills.md) | In use |
| [A viewer's own link](slow-access-links.md) | In use |

## Failures

| Decision | Status |
|---|---|
| [Relays and origins that fail together](correlated-failures.md) | In use |
| [Failure domains](failure-domains.md) | In use |
| [Fallback regions](fallback-regions.md) | In use |
| [Failover time after a relay kill](failover-time.md) | In use |
| [Failover defects from seed sweeps](failover-seeds.md) | In use |
| [TLS handshakes of a mass failover](failover-handshakes.md) | In use |
| [Partial partitions and duplicate calls](partial-partitions.md) | In use |
| [Admitted viewers lost their streams on starved hosts](silent-viewers.md) | In use |
| [Viewers released while the controller was the slow party](slow-controller-and-vanishing.md) | In use |
| [The controller's timeouts on a slow path](round-trip-timeouts.md) | In use |
| [Decision pauses, and other control-plane seeds](decision-pauses.md) | In use |
| [Stalls under overlapping faults](surviving-capacity.md) | In use |

## Control plane

| Decision | Status |
|---|---|
| [Viewers call relays](relay-calls.md) | In use |
| [Clients call relays, and back off](client-relay-calls.md) | In use |
| [Admitted viewers' handshakes first](handshake-priority.md) | In use |
| [Connections that wait for their peers](connection-eviction.md) | In use |
| [How fast one shard decides](control-plane-speed.md) | In use |
| [The core thread waits for memory](core-thread-memory.md) | In use |
| [Updating the ledger on a second thread](deferred-ledger-updates.md) | In use |
| [What delays a decision besides the planner](decision-latency.md) | In use |
| [Taking over a million streams](large-takeover.md) | In use |
| [One protocol version instead of mixed releases](protocol-version.md) | In use |
| [Upgrading from 0.1.1 under load](rolling-upgrade.md) | Replaced by [protocol-version](protocol-version.md) |
| [One definition of a problem, on the controller](operator-view.md) | In use |
| [The leader during large events](leader-under-large-events.md) | In use |
| [The core thread during a group's failover](cheap-failovers.md) | In use |
| [A late decision that causes more decisions](overload-amplification.md) | In use |
| [Reconnection storms](reconnection-storms.md) | In use |

## Data path and clients

| Decision | Status |
|---|---|
| [The relay's data path](relay-data-path.md) | In use |
| [Pacing in the relay](relay-pacing.md) | Partly replaced by [measuring-with-media](measuring-with-media.md) |
| [The last hop behind its relay's own queue](last-hop-behind-a-queue.md) | In use |
| [Stalls on a lossy access path](lossy-access-paths.md) | In use |
| [TLS directly on the descriptor](tls-on-the-descriptor.md) | In use |
| [The data path around the TLS records](tls-data-path.md) | In use |
| [Wakeups, writes and reads for each viewer](data-path-wakeups.md) | In use |
| [A TLS 1.3 record layer](tls-record-layer.md) | In use |
| [The client: one core, lazy playout, hedged calls](client-design.md) | In use |
| [Seeks, drains and cookies of stock players](stock-players.md) | In use |
| [A viewer page that survives failures](viewer-page.md) | In use |

## Store and audit

| Decision | Status |
|---|---|
| [The log on etcd: fence, failover and latency](store-log.md) | In use |
| [Restarting an etcd member safely](store-restart.md) | In use |
| [Snapshots inside the log](snapshots-in-the-log.md) | In use |
| [The gRPC client, and newer versions of etcd](etcd-client.md) | In use |
| [Store members defragment in turn](defragmentation-in-turn.md) | In use |
| [Indexing the audit archive](audit-archive.md) | In use |
| [Compacting the audit archive](audit-compaction.md) | In use |
| [Replaying a long log](parallel-replay.md) | In use |
| [Origins' polls](origin-polls.md) | In use |
| [Audit records on two disks](audit-durability.md) | In use |
| [Credentials of each role](role-credentials.md) | In use |
| [A report of a night](play-report.md) | In use |

## Titles

| Decision | Status |
|---|---|
| [Title records and replica repair](title-records.md) | In use |
| [Title rights](title-rights.md) | In use |
| [Title IDs in several Unicode forms, and unknown manifest columns](title-id-normalization.md) | In use |
| [Takedown](takedown.md) | In use |
| [Verifying what origins serve](replica-verification.md) | In use |
| [Restores, drains and sites](catalog-recovery.md) | In use |
| [Discontinuities and subtitles at ingest](ingest-sources.md) | In use |
| [Broadcast masters, still passages and packaged ladders at ingest](broadcast-sources.md) | In use |
| [An archive on many machines](archive-ingest.md) | In use |

## Test tools

| Decision | Status |
|---|---|
| [The history checker](history-checker.md) | In use |
| [Checks that could miss an overbooked link](overbooking-checks.md) | In use |
| [The independent check of 0.4.0](independent-check-0.4.0.md) | Record |
| [The simulation, and what it found](simulation-findings.md) | In use |
| [Delay, loss and TCP in the simulation](simulated-tcp.md) | In use |
| [The testbed's network](testbed-network.md) | In use |
| [Delay and loss in the testbed](delay-line.md) | In use |
| [Stalls that the load generator caused](load-generator-lateness.md) | In use |
| [Tools for runs at the full size](full-size-tools.md) | In use |
| [A fair opponent: nginx with adaptive players](compare-hls.md) | In use |
| [Fuzzing the parsers](fuzzing.md) | In use |
| [Test environments](test-environments.md) | In use |

## Runs and reviews

These record measurements of one commit, and decide nothing by themselves.

- [The checks after the last change of 0.4.0](final-checks-0.4.0.md)
- [A million viewers at 5 Mb/s](next-target.md)
- [The full size at the release](full-size-release.md)
- [The full size on starved hosts, and through failures of groups](full-size-with-failures.md)
- [The default measurement on separate machines](full-size-with-media.md)
- [Where the time goes at the full size](full-size.md)
- [A backlog of plays on one machine](play-backlog.md)
- [The evening peak on one machine](evening-peak.md)
- [The baseline](baseline.md)
- [Performance before 0.4.0](performance-before-0.4.0.md)
- [Separate machines](separate-machines.md)
- [What a matrix of drops found](drop-matrix.md)
- [The matrices and the main job for 0.3.0](final-matrices.md)
- [Failing seeds during the work on 0.4.0](failing-seeds.md)
- [Soak](soak.md)
- [The soaks for 0.3.0](final-soak.md)
- [The audit on a real network](real-network-audit.md)
- [The final audit](final-audit.md)
- [Review of external interfaces and of the structure](interface-review.md)
- [Review of relaxed tests](relaxed-tests.md)
- [Tests that became looser between 0.1.1 and 0.2.0](relaxed-tests-0.2.0.md)
- [Relaxed tests and checks of 0.4.0](relaxed-tests-0.4.0.md)
- [Do the regression tests fail on 0.1.1?](regression-tests-0.1.1.md)
- [The release check of 0.4.0](release-check-0.4.0.md)
- [The final measurements of 0.4.0 on one machine](final-measurements-0.4.0.md)
