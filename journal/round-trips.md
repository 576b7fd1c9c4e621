# Cutting round trips to the dependency depth

## Problem

At 30 to 80 ms a request, 200 ms buys three serial round trips at most. A naive failover takes many more: find the route, read the manifest, read the log, fence, read each index, and then one for each level of each tree.

## The trace of a first query

From the server's own request log, for a cold indexed read on a standby, in ms:

| Step | Time | Serial round trips |
|---|---|---|
| The router notices silence | 8 to 14 | 0 |
| Log probe and manifest check, beside run-ahead and the index leaf | 45 to 80 | 1 |
| The table leaf | 30 to 80 | 1 |
| Run-ahead, twice | 0.2 | 0 |
| Opening a connection, and SQL | 0.5 to 2 | 0 |

From the bucket alone, one open of a 30 GB tenant on an idle 1 Gbit/s link took 137 to 152 ms by rowid and 165 to 169 by index, in 9 logged requests. Round 1 is the manifest and boot pack. Round 2 is the log tail, beside the first subtree. Round 3 is the second subtree.

Two ideas carry this. A read needs no ownership, so fencing is off its path. And a volume may be behind the log: run-ahead on the stale state fetches the right pages anyway, so no page waits for the log.

## Each mechanism by itself

`e52382e` on a quiet 32-core machine, three alternating runs pooled, one mechanism off at a time with `--disable`. Median / maximum in ms, from the kill of a server with 71 tenants. Three scenarios shared the machine.

| Off | Cold indexed read (213) | List (53) | Join (53) | Write (53) | Store requests for each first read |
|---|---|---|---|---|---|
| Nothing | 120 / 197 | 169 / 228 | 269 / 331 | 235 / 308 | 21 |
| Duplicates | 142 / 206 | | | | 12 |
| Run-ahead | 173 / 229 | 1,114 / 1,200 | 3,353 / 3,644 | 420 / 1,530 | 22 |
| Standby | 333 / 2,181 | | | | 230 |
| Scheduler | 122 / 182; in two runs later reads then took 5 s, and 383 of 2,939 failed | | | | 21 |

With a long-tailed store, duplicates matter far more: p99 is 172 ms with them and 1,041 without. Run-ahead costs hot reads about 5 ms in that burst (81 against 76), as the other tenants' lists and joins then compete for the CPU. Without a standby, 71 cold opens at once hit the hottest tenant's prefix limit; part of that was a routing fault fixed later (`rack-loss.md`).

## Run-ahead against index-driven prefetch

The simpler design, on a miss of a table leaf, fetches the rows of the 64 neighbouring entries of the last index leaf. It is `46d172d`, removed in `19bd6a2`. Serial waits with interior pages local, from `cargo test -p pagefill-sqlite --test run_ahead -- --nocapture`:

| Request | Neither | Index-driven | Run-ahead |
|---|---|---|---|
| List of 20, either direction, dense or sparse rowids | 21 | 2 | 2 |
| Join of 20 x 3 | 61 | 23 | 3 |
| Two independent statements | 2 | 2 | 1 |
| Update with two indexes | 4 | 4 | 1 |
| A row with a 30 kB overflow chain | 4 | 4 | 2 |

Details that run-ahead needed:

- A placeholder table leaf holds every rowid of its parent's range. Where that range is too wide, as with random 63-bit rowids, it holds the rowids seen in recent index pages instead.
- A record with no columns is corrupt to SQLite, so each row is one NULL. Placeholders fill half a page, so that an insert does not split them.
- Its budget was wall-clock time at first. That shrinks exactly when the CPU is busiest, so it now counts steps.
- Writers run ahead before they take the write lock. Otherwise a hot tenant's cold writes would queue for a round trip each.

## Smaller changes, in order

| Change | Why | Effect |
|---|---|---|
| The working set loads even with the fill paused; descents share 12 MB on a server | A cold read without interior pages fetched 1.4 MB, and 100 a second saturated a link until commits timed out | A miss is 0.02 MB |
| Scan window capped at 24 MB, from 128 | It ran far past the end of a range | 1.8x the stored bytes fell to 1.15x; 625 ms became about 700 on another machine |
| Bulk gap 64 KiB, from 256 | 5,000 index-driven rows fetched 444 MB | 93 MB in 3,000 requests |
| The owner sends hot pages itself | I blamed a request storm on standbys fetching hot pages one by one | **Wrong guess**: the storm stayed. Kept, as it saves a GET for each hot page |
| Pings on their own thread | The real cause; see `leases-and-detection.md` | 29,000 GETs became 11,000 |
| No immediate duplicates in rounds of more than 6 | The slowest of 20 is 78 ms without them and 72 with | With the above, 110 requests for each mixed first request became 50, and the join's median 371 ms became 258 |
| Suspicion after 8 ms, from 17; siblings of index leaves | Crashes are silent; ranges cross leaves | With the rest, the cold read's median went from 128 to 120 ms |
| Reading around unforeseen misses | `integrity_check` walks leaves backwards, and is not run ahead | 757 waits became 4 |

## What is left

- A hot read is detection, one round trip and the CPU of 70 simultaneous requests. Its floor is about 85 ms, so a 100 ms target has little room.
- A cold update is three round trips, and the last cannot be duplicated usefully (`commit-latency.md`).
- A cold open moves 3 to 5 MB. Ten a second nearly fill a 1 Gbit/s link, and then miss the target. Smaller subtrees would trade that for a larger boot pack.
- A full-text lookup takes 616 ms at the median. FTS5 treats a placeholder's NULL segment page as corruption and stops, so run-ahead probably finds one segment's miss in each round. That was not traced.
- The schema kept out of tuning missed the target, and showed a real fault: its wide `WITHOUT ROWID` rows make 7% of the pages interior, and its standby held them all, against a budget of 2%. Leaving out the interior pages with the smallest subtrees brought it to 1.5% with the same latency (148 / 234 ms before, 153 / 239 after). That schema is no longer held out.

## Memory

With 70 owned and 70 standby tenants of 30 GB, the peak was 1,588 MiB. I blamed the mapped checksum files; unmapping them during a fill gave 1,355. The larger cause was that each of 140 volumes held up to 48 partly received reads, which the fair queue interleaved. One limit for the server gave 802.
