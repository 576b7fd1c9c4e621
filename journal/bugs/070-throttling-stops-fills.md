# Occasional throttling stopped fills

**Found by** a model-run check under load.

**Cases:** `tests/cases/object_store/occasional_slow_down_starves_fill.py`.

**Symptom.** With `SlowDown` on 2% of GETs at any request rate, idle tenants got no page in 90 s.

**Cause.** Each throttled read doubled the cost of a background request, which halves only in 20 s. Throttles that do not depend on the rate kept it at its maximum, one request in 2 s. With nothing in flight, `Maintenance` then always went before `Fill`.

**Fix.** While under 5% of recent reads are throttled, the cost is capped so that a server keeps one background read in flight, or its part of 100 in a larger cluster. When requests go one at a time, every fifth is the fill's. The case's fills take under 20 s.

I first gave every server one read in flight. Under a real limit that made 600 servers exceed it. These are from the network model of the tests, with a link of 400 MB/s and all servers filling, as p99 of misses in ms and the share of reads that were throttled:

| Servers, reads a second | Before | One read each | 100 reads in all |
|---|---|---|---|
| 20, 1,800 | 88, 0.1% | 88, 0.1% | 88, 0.1% |
| 20, 500 | 86, 1.4% | 127, 2.5% | 127, 2.5% |
| 200, 1,800 | 103, 1.4% | 106, 6.2% | 103, 2.3% |
| 600, 3,500 | 112, 0.6% | 248, 8.9% | 98, 0.3% |

**Tests:** `fill_continues_while_a_few_reads_are_throttled_at_any_rate` and `maintenance_does_not_starve_the_fill_under_heavy_throttling`, in `crates/pagefill-store/tests/scheduling/fill.rs`. At 2%, a fill went from 0.6 MB/s to 26 MB/s among 3 servers, and has 3 MB/s among 600.

**Cost.** Under a tight limit, a few more reads are throttled, as the table shows. Above 5% a fill still slows to one request in 2 s.
