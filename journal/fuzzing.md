# Fuzzing the parsers

## Design

Any viewer can reach the HTTP parser, and the controller reads catalogs and audit files that a disk
may have damaged. The unit tests mutated a few inputs, without coverage feedback.

All 19 targets are in one executable, so there is one sanitizer link. Seeds of binary formats come
from the real encoders, not from files, and a unit test requires that each seed is accepted: a stale
seed would leave the fuzzer at the first check without any sign. Targets for checksummed formats add
a correct checksum.

## Findings

Three rounds, of 25, 60 and 150 s for each target. The last ran 25 million inputs and found nothing.

| Target | Finding | Fix |
|---|---|---|
| `http_request` | An empty chunked body that arrives as `0\r\n` and then one more byte fails an assertion in Beast 1.81. Assertions are on in release builds, so any client could abort a node | Pass the first chunk to Beast only with 5 bytes |
| `audit_index` | The summary of an index has no checksum, and was trusted | Check it against the files' names and sizes, and rebuild the index |
| `catalog_file` | A stored trace with descending offsets overflows the frame arithmetic. Reading that code showed that over 8 synthetic renditions index past an array | Refuse both when the file is opened |
| `catalog_ladder` | No value was checked; a zero duration would divide by zero | Check each rendition's duration and size |
| `http_request` | Invalid UTF-8 in a query gave an error that was not JSON. The server refuses such targets earlier | Remove it from every problem's detail |

Two failures came from assertions of the targets. After the synthetic parser loses synchronization,
it reports each read as one corrupt frame, so only the frames before that are independent of the
read size. And a schedule with a correct checksum can hold negative offsets. Checking every point
would put a pass over the whole title on the controller's core thread at its first request, and only
a publisher with the operator token can produce such a file. We left those values unchecked, and the
target now checks only that lookups stay in bounds.
