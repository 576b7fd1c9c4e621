# Choosing a standby's pages by measured benefit

## Problem
A standby held 2% of its tenant: indexes, interior pages, hints, and the most recently used pages. With Zipf draws over whole key spaces, 12% of first requests needed no store read ([main-benchmark.md](main-benchmark.md)). A longer history could not help, because recency forgets: one list of 20 rows displaces ten hot point reads. Nothing knew which trees a tenant uses.

## Design
| Question | Choice and reason |
|---|---|
| How to count | Eight disjoint bitmaps, one for each power of two, with probabilistic promotion. That is about two bytes a page, halving is a rotation, and a tree's reads are bitmap intersections. A hash map would take over ten times as much, and a count-min sketch cannot list its pages |
| Where to count | In the VFS, so only where SQLite's cache misses. That costs a cached read nothing. The cache lasts 5 s, so the hottest pages' counts saturate, which does not matter at the margin |
| Which tree a page is in | Found at selection time, from up to 128 pages of each interior level. The read path knows no trees |
| Pages against whole trees | One ranking by expected reads for each page. For a tree's other leaves that is the Good-Turing estimate: its leaves that were read once, divided by their number |
| Recency | It keeps a quarter, and whatever the selection leaves. Real sessions reuse pages more than counts show, although the benchmark's draws do not |
| Who selects | The owner. The selection is an ordered list of groups, which the standby cuts to its own room. The first version dropped a selection that did not fit, and a complete owner's room differs from its standby's by the sketches |
| When | After a quarter more reads, or a minute after any. At an eighth, selections took 2% of the CPU of a short commit benchmark, and truncating the file another 1% |
| Where it is kept | In memory and in a file on both servers. The bucket would survive the loss of both, but adds a PUT for each change, and would hold copies of statements' values beyond a purge |
| The source of selected pages | The owner only, at 25 MB/s for each receiving server, after the rest of the working set. They never use the store's egress after a rack loss |
| The setting | In the manifest, which is version 3 only for a tenant that has it. Others stay readable by `0fdca77` |

## Results
`cargo run --example standby_cache -- --percents 5`, with four schemas of 200 MB, in virtual time. Figures are hits and kB for each first request. `--no-selection` also withholds the use of trees from the choice of sketches.

| History | Policy | Samples of each | Read | List | Join | Write |
|---|---|---|---|---|---|---|
| 400 | Recency alone | 64 | 9%, 5 | 11%, 42 | 17%, 103 | 9%, 13 |
| 400 | Selection | 64 | 23%, 4 | 20%, 31 | 19%, 74 | 14%, 11 |
| 5,000 | Recency alone | 200 | 14%, 5 | 22%, 37 | 16%, 93 | 8%, 12 |
| 5,000 | Selection | 200 | 24%, 7 | 20%, 28 | 16%, 66 | 14%, 10 |

- **Wrong guess:** that a long history would raise the hit rate much. At 200 MB, indexes, interior pages and sketches take most of the 10 MB, and 400 requests fill the rest.
- Selection helps lists and joins in bytes, by a quarter, and not in hits: a hit needs every one of 20 to 60 pages. Sketches have made each miss one round trip, so bytes are now what binds.
- At 0%, no first request of a rack loss was answered in 5 s. Misses of 1 to 5 MB, at three requests a second, cannot fit in 0.7 MB/s. Page indexes and interior pages are the bytes that matter most.
- At 200 MB, 2% is the minimum of 8 MiB, so it differs little from 5%.

## Not tried or not measured
A page could count by the share of its request that it completes. That would favour point reads, which meet the target already. Nothing larger than 200 MB was measured. By calculation the counts take up to 0.6 MB for each volume and the selection of a 30 GB tenant up to 0.6 MB, which is 170 MB for 140 of them.

## A bug on the way
`trim_to_standby_budget` held the volume's read lock while the budget, which had been a pure function, took it again. A queued writer then froze the server. No test saw it, and the rack-loss benchmark did.
