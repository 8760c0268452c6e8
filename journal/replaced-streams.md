# The next episode replaces its stream

## Problem

In a full region, 259 of 400 viewers who stopped and played again 50 ms later were refused: the queue had taken their capacity.

## Options

| Option | Why not |
|---|---|
| The stream keeps its ID and changes its title | Tokens, relays and the audit record assume one title for each ID |
| Log the admission, and end the old stream once that is durable | The ledger would hold both meanwhile, and after a crash between them |
| A stop leaves a credit for its viewer's next play | The old stream is lost if the play is refused, and credits need their own log records |
| **End the old stream as a pending change, plan the new one, and log both in one batch** | Chosen |

The old stream's hold is only what it had beyond the new one, and an abort restores it. An ordinary admission is rolled back if it no longer fits when its batch is durable. That can leave this
viewer with neither stream, so the first version checked a replacement only when its batch was sealed. That narrowed P1, so it is now rolled back too, and planned again as an ordinary play. The checker requires both records to be adjacent in one batch.

A stream at its title's end has only its floor left, because the rest of its schedule is past. So taking its capacity is not enough: the play also precedes the queue, and may start in a lower rendition.
For the same reason the library keeps an ended stream for 3 s, unless its player is closed.

## Measurements

Simulated on `regional`: six full relays with 1,270 viewers and 6 further plays a second. 400 viewers replace their streams within 40 s, each with another title.

| Replaced | Refused | Started in a lower rendition, and were upgraded | Violations |
|---|---|---|---|
| 400 | 0 | 183 | 0 |

A third of the drawn simulation seeds turn 30% of their seeks into replacements.

## Open

Almost half start lower. We did not trace why; a start with less guard time in the best rendition is the next thing to try. The viewer page has no next episode.
