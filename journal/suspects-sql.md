# Suspected SQL faults

A model-run check of `2c31e40` noted these without a script. Each was tried again on a server built from `c0881a7`.

| Suspicion | Result |
|---|---|
| A failed SELECT or `CREATE TEMP TABLE` makes a deferred transaction conflict with an unrelated commit | Fixed: it commits after a compile error, a run-time error and a temporary table |
| `EXPLAIN CREATE TEMP TABLE` leaves streams that no limit counts | Fixed by bug 58: they are refused at 256. It still counts as stream state, although it creates nothing |
| Over HTTP, `ROLLBACK` without `close` keeps returning `STREAM_EXPIRED` | Unchanged. The server that gets the baton cannot tell whether the stream has also lost pragmas, so letting it go on would repeat bug 19. With `close` it succeeds |
| `PRAGMA journal_mode` fails in a READONLY transaction | Fixed |
| `PRAGMA temp.user_version` reaches other streams, and `pragma_data_version` is not the txid | Fixed: other streams read 0, also after `TEMP.` or `'temp'.`, and the table is refused |
| `DROP TABLE` of a child with a pending violation fails the COMMIT | Fixed by bugs 41 and 135 |
| Two WebSocket requests that are sent together share `--max-response-size` | Unchanged: the second of two results of 19 MB gets `RESPONSE_TOO_LARGE`. No fix was attempted. A limit for each would allow 64 times the memory, and the checks of bug 21 need queued requests in one pipeline |
| `log(0.5, 2)`, `asinh(1e308)` and `acosh(1e308)` differ from SQLite's | Fixed by bug 45 |
| SQLite 3.40.1 loads some floats of a dump one ULP off | Fixed by bug 44 for ordinary values: none of 50,000 between -1e6 and 1e6 changed. That entry has the rate for extreme exponents |
| RELEASE counts as the end of a transaction | Fixed by bug 18. After a failed BEGIN, a rollback or an inner savepoint, no write near a RELEASE was committed. `may_read_after_commit` can still take an inner RELEASE for a commit, which only starts a prefetch |
| The schema check at BEGIN or before a setting fixes the snapshot | Disproved: after `BEGIN`, a setting and `SELECT random()`, the transaction saw a later commit and wrote |
| One tenant can still fill SQLite's heap | Confirmed and fixed: bug 136 |
| Other functions ignore the statement timeout | Confirmed for FTS5's `snippet()`, and open: bug 52. FTS3's functions and JSON functions with hundreds of paths were not tried |

## Tests without their fixes

The Rust tests of bugs 14, 21, 41, 51, 58, 107, 119, 127, 128 and 134 to 138 were run with the fix disabled, and failed.
