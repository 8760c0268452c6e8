# Title rights

## Problem

A broadcaster may show most titles only within a window and a territory. In 0.3.0, a manifest with `available_from` in 2030 was published at once, `?region=` passed the only address
check, and a viewer token named no title. An embargo through `takedown` left the title public from its ingest until that command, and prevented `pin`.

## Where rights are stored

| Option | Verdict |
|---|---|
| The catalog file | Rejected: the version is a hash of that file, so a new window would need an upload, and would cool every cache |
| An operator setting in each shard's log, like a takedown | Rejected: not atomic with the publication, and 60,000 settings would enter every snapshot |
| Each `VersionRecord`, like a label | Rejected: `?version=` and running streams would keep the rights of a replaced version |
| **The `TitleRecord`** | One transaction with the version; origins' publication logs and `restore` carry it |

The registry keeps rights by ID and not in `PlacedTitle`, because streams hold a `PlacedTitle` from their admission, and a title whose new version is not loaded plays its former one.

A record has format version 3 only while it has a restriction. Raising every record would have made any ingest prevent a return to 0.3.0. The first version erased the field when the last
restriction was lifted. `restore` then could not tell that record from one that an `ingest` had created after the loss of the store, without knowing the rights. The field now stays, and is empty.

A change returns once each leader has it. The first version missed that: a controller compared only the version and the label, so it confirmed a change of rights up to 250 ms before it had it.

## Where they are checked

`controller/core/calls/rights_policy` has the rules. The leader's core applies them, because every play passes it whatever its URL, it logs refusals, and only it sees a queued play's admission. The driver
only translates the address and the token into a `ViewerScope`. An empty scope is in no territory, so a new route that forgets it fails closed.

A check at the play alone was not enough. The stream ID, the cookie and the signed media URL are bearer credentials, which a viewer inside can pass abroad. A HEAD of `media_url` is executed as a heartbeat, and also returns a
signed URL.

| Option for the signed URL | Verdict |
|---|---|
| Bind it to the caller's address | Rejected: a dual-stack viewer can reach the controller by IPv6 and the relay by IPv4, and a carrier's NAT has pools |
| Put the territories into the stream's plan | Rejected: a change of rights would need a new plan for each stream |
| **Sign one territory's name into the token** | At most 63 more bytes. Relays need the territory files |

## After the window

| Option | Verdict |
|---|---|
| End every stream with the window | Cuts the last viewers off |
| No limit | Seeks would keep the title for as long as its viewer sends heartbeats |
| Refuse backward seeks | A viewer who missed a sentence would get an error, and stock players' seeks are byte ranges that look like reconnects |
| **A deadline: the end plus twice the duration** | It needs no state in the stream, so a new leader derives the same one |

The leader sweeps its streams only if rights have changed or a window has ended, at most once a second. A queued play can be admitted between two sweeps, so that decision is checked too.

## MaxMind databases

A lookup for each request would keep the file mapped. An updater that overwrites it in place then crashes the node, and damage appears only when a viewer hits it. The node instead visits every network once, through
libmaxminddb's lookups, and keeps sorted ranges. That also finds a country code that no network has, such as `UK`.

A generated database of 1,048,576 IPv4 networks in 250 countries loads in 0.39 to 0.42 s, and a lookup with its parsing takes 0.3 µs. 1.5 million random addresses all gave the same answer as `MMDB_lookup_string`.

## The title list

Each page states the total count, which depends on the time and the viewer's territories. CPU time of one query, in three runs on a loaded machine, with 60,000 titles that all have rights:

| Design | First page | A search with 1,566 results |
|---|---|---|
| No filter | 0.002 ms | 2.4 to 3.4 ms |
| A predicate on each title's rights, through the hash table | 13 to 15 ms | 25 to 27 ms |
| **Windows in an array for the count; a search looks up only its matches** | 0.16 to 0.18 ms | 2.9 to 3.1 ms |

## Review by a model tester

A model tester that had not written the rights used two shards with TLS, from addresses inside and outside a territory and through a trusted proxy. It tried playlists, segments, `replaces_stream`, `with_media`,
heartbeat URLs, a media token of an earlier stream with the same `Idempotency-Key`, one proxy connection for several viewers, respelled title IDs, and requests during takeovers and restarts. No request got media outside
a title's rights. The defects were in how a title gets its rights, and in one refusal:

| Defect | Fix |
|---|---|
| `ingest archive/*` published the files that sort before the manifest without their embargo, and under a second ID if the row had one | A manifest with rights beside other media fails the command. Matching files to rows was rejected: a manifest that cannot be read has no rows |
| A manifest with rights protected only its own directory, and none if it was UTF-16, repeated a column or had only malformed rows | The check needs only the header, and fails the command |
| Of two rows of one title, the first was published even if only the second had an embargo | Neither is published, in any part |
| After the loss of a store, an `ingest` with one rights option made `restore` drop the other two | A record keeps a lifted field as `none` or `all`, and `restore` merges field by field |
| An `ingest` before the `restore` overwrote the origins' only copy of rights that were newer than the backup | An origin's log keeps each field that the newer record lacks |
| A relay redirected the next segment to the cached media URL at any address. The refusal abroad had no event, and a viewer who moved to another permitted territory got 403 for every later segment | The cache's key includes the address's territories. The address itself was rejected, because each change within a NAT pool would be a seek |

A field that an origin keeps gets the newer record's revision. So an origin that missed a change before the store's loss can supply the older value, if the title is also ingested before the `restore`.

The archive features had no defect: changed sources, subtitles and options were noticed, and rights survived parts, a copy in another directory, and EBU STL and TTML files that were replaced alone.

## Not done

- The whole-cluster simulation has no addresses or windows. `tests/controller/core/rights_test.cc` runs the real cores on a virtual clock, with takeovers, clock errors and queues.
- No commercial database was available, so the tests write their own.
- A relay's refusal of a signed URL is not in the audit record, and a `token_refusal` event for details or subtitles lacks the title.
- A standby that regains the store can take over before its next poll of the title records, and then applies outdated rights for up to 250 ms, as it does a removal.
- A `publication` event does not show the rights. The controller's log does, for a change without a file.
- Daily hours for youth protection, and titles that need an entitlement even with an unrestricted token.
