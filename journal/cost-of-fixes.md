# What the fixes of bugs 285 to 437 cost

`0059abb1` and `4bdb742b` ran alternately, three times each, as release builds on a quiet machine of 32 cores. No request failed and no answer was wrong. The fixes were timed together, so no difference is attributed to one. The host was busy in the first run of `0059abb1`, which favors the later commit.

```sh
taskset -c 0-7 pagefill-bench rack-loss --rate 700 --seed 0    # and seeds 1 and 2, with directories on a tmpfs
taskset -c 8-15,24-27 pagefill-bench commit --tenants 1 --duration 3s --templates 50MB --skip-phases bill --durability LEVEL
```

## A lost tenant's next request

The small preset, at 21 to 37% of the servers' CPU. Times are in ms, as median / p99; of under 100 samples, that is the maximum.

| | `0059abb1` | `4bdb742b` |
|---|---|---|
| The mix, pooled: 281 and 270 samples | 113 / 400; 93% within 200 | 115 / 243; 95% |
| Each run | 125 / 253, 109 / 400, 106 / 462 | 113 / 346, 118 / 244, 112 / 223 |
| Indexed read | 83 / 189 | 93 / 168 |
| List; join | 115 / 215; 138 / 462 | 112 / 209; 134 / 223 |
| Write | 165 / 246 | 159 / 346 |
| Search: 7 and 13 samples | 162 / 248 | 134 / 281 |
| ORM page: 14 and 18 samples | 316 / 1,166 | 478 / 1,067 |

The mix shows no cost. Its lower p99 rests on three samples, and is no gain. The ORM page's median was higher in all three runs, which [larger samples did not confirm](fabricated-values.md#a-page-of-orm-statements), and that of the indexed read in two. Loopback hides the round trip that [bug 353](bugs/353-stale-route-sends-token-elsewhere.md) adds to a new connection.

## Commits of one tenant

Each cell has the three runs, in transactions a second.

| | `0059abb1` | `4bdb742b` | Median |
|---|---|---|---|
| `bucket`, 16 interactive clients | 203, 199, 206 | 192, 187, 185 | -8% |
| `bucket`, 256 clients | 2,638, 2,628, 2,639 | 2,590, 2,673, 2,701 | +1% |
| `replicated` on a tmpfs, 16 interactive clients | 342, 462, 487 | 379, 495, 438 | -5% |
| The same, 256 clients | 3,553, 3,833, 3,671 | 3,122, 3,518, 3,048 | -15% |
| `replicated` on a disk, 16 interactive clients | 500, 409, 430 | 391, 394, 371 | -9% |
| The same, 256 clients | 3,631, 3,895, 3,730 | 3,622, 3,449, 3,637 | -3% |

The interactive clients use the client core with `BEGIN`, and the others plain HTTP. Commit latency is unchanged at `bucket`. At `replicated` on a disk, with 2,000 commits a second, its median rose from 6.7 to 7.5 ms.

[Reusing a connection](connection-reuse.md) has the CPU time of a point read.

A profile of the 256 `replicated` clients, in one run each of `0059abb1` and `d613e2b9` on a busy machine, shows no single cause. A commit had about 7% more samples, and no function's share rose by more than 0.35 points. Nothing was won back.
