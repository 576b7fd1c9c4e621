# What the fixes of bugs 387 to 554 cost

[The main job's p99](final-figures.md) is worse than that of `0059abb1`. Each bug's entry has its details. Figures below are from dev builds on a loaded machine, and the other costs are counted by reading.

| Bugs | Cost |
|---|---|
| 387, 388 | A script that has committed and lost its client is cancelled if others wait. It used to run to its end |
| 491 | A drain discards a long schema change's work, once for each server of a rolling restart |
| 238 | A shutdown's HTTP drain can take 19 s instead of 5 |
| 407 | Writes that one WebSocket stream sends without waiting commit one by one |
| 481 | A panic in background work ends the server. An input that causes one would end each server that takes its tenant |
| 212 | `count(DISTINCT)` of 100 MB takes 10.5 s of CPU against 6.6, and `CREATE INDEX` 1.95 s against 1.72. Each temporary file takes up to 1 MiB of memory |
| 440 | Up to `--wal-size` is overwritten each hour, and at a purge |
| 455 | A listing for each collection that expires something. Under a clock lead, a PUT a minute for each committing tenant |
| 399 | A background listing for each open or move of a `replicated` tenant with over 2,048 commits |
| 258, 184 | `UNAVAILABLE` can take 5 s, and a failing takeover 60 s instead of 12 |
| 489 | A prefetch that fetches pages counts toward the statement timeout |
| 504 | `verify` reads every retained record and layer |
| 508 | `query_many` takes one more round trip above 128 sets |
| 358 | A client with a token can try only its seeds until its first success. Without a verdict on the token, a large request is refused |
| 539 | A router that is paused for about 7 s loses the uncommitted statements that it has forwarded, and long queries on streams with state |
| 540 | A cancelled script that writes and creates state gives `STATE_LOST`, even if it never arrived |
| 523, 553 | With an authorizer, one more local compilation and query for each statement |
| 545 | A deletion reads its log once more: 10.5 s against 8.7 with 0.8 s added to each store request |
| 554 | A read with another token does not wait for a cancelled write |
| 397 | A clean build compiles SQLite once more |

The protocol gained the peer message `ReceiptHeartbeat`, the field 127 of ping replies and the headers `Pagefill-Final` and `Pagefill-Request-Id`. The bucket gained empty objects at `followers/`, `cluster/clock-leads/` and `T/deletion-EPOCH`. No stored format has a new version.

## Bugs that the fixes caused
Model-run checks of these fixes found 516 to 531, 533 and 535 to 540, most of them regressions. Two fixes were undone, those of 496 and 487, as their new bugs were worse. The checks of the last fixes found more regressions: 543, and others that the entries of 274, 358, 522, 531, 547 and 553 describe. They are fixed, apart from the rare forms of 358, 523, 547 and 554.
