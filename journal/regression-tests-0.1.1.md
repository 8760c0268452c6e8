# Do the regression tests fail on 0.1.1?

## Problem

The defects that operators and viewers found in 0.1.1 (`ea8e9d9`) were each fixed with a test. A test that also passes on
that release proves nothing about its fix.

## Method and result

Seventeen integration test files ran once with `WAVELENGTH_EXECUTABLE` naming the 0.1.1 executable, which serves its own
pages to Chromium. Of 101 tests, 77 failed and 4 could not set up their cluster. Of the 20 that passed, 19 cover behavior that
0.1.1 already had. The other is `test_a_damaged_catalog_file_of_a_controller_does_not_make_its_title_unknown`.

| Defect | Tests in `tests/integration/` | On 0.1.1 |
|---|---|---|
| Damaged bytes reach viewers; no repair | `test_damage.py` | Wrong media and subtitles |
| `restore` loses the changes since the backup | `test_catalog_operations.py` | No publication log (indirect) |
| A drained origin leaves titles under-replicated | The same | 12 of 16 titles are |
| A replacement resets the name; a new name encodes again | `test_ingest.py` | The name is the file's; a second encode |
| Stock players take each other's streams, cannot seek, stop at a drain | `test_stock_players.py`, `test_stock_player_moves.py` | Resets, a 410, at most 51 of 600 frames |
| A reverse proxy with a path | `test_reverse_proxy.py` | The setup times out |
| No takedown; a removed title stays pinned; no events | `test_takedown.py`, `test_credentials.py` | No such command; the pin stays; no event |
| Subtitles need no token | `test_credentials.py` | 200 instead of 401 |
| Shared credentials; no revocation, rotation or reload | The same | A relay starts under another's name; no such command; SIGHUP ends the node, which also fails the later tests (indirect) |
| Demand, dropped links, queue timeouts, `pin` | `test_status_capacity.py` | A missing field (indirect); no problem; no refusal; `pin` succeeds |
| Dead nodes, takeovers, two shards | `test_status_faults.py` | A missing field or page element (indirect); a timeout |
| Console sign-in, drain, stale items; metrics | `test_console.py` | All 6 fail |
| Viewer page | `test_viewer_*.py`, `test_web_pages.py` | All of the former fail, and the queue's text |
| `up &` followed by `ingest` | `test_cluster_option.py` | "names no running cluster" |
| A flag that only etcd 3.4 has | `test_store.py` | No member starts |

An *indirect* failure occurs before the test reaches the defect's own assertion, so it shows only that 0.1.1 lacks the mechanism.

The media cases of `ingest` (`tests/ingest/`) and the search (`TitleRegistry.Search*`) are unit tests, which cannot run against
an executable. They were not run on 0.1.1.
