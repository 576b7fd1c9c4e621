# The main job after the fixes

Times are in ms, as median / p99. Each pair of commits ran alternately on a dedicated machine of 32 cores, three times each, and no run was discarded. No answer was wrong, and no write was lost. The commits after `c521a182` change error paths, the drivers' state and the command line, and were not timed in the first table.

## Beside `0059abb1`
[The manual's command](../docs/performance.md#conditions), with each commit's own client and store. The manual has the pooled figures.

| The mix | `0059abb1` | `c521a182` |
|---|---|---|
| Seed 0 | 125 / 315; 95% within 200 | 123 / 341; 90% |
| Seed 1 | 125 / 235; 94% | 120 / 357; 89% |
| Seed 2 | 121 / 238; 95% | 122 / 488; 84% |
| Loss 1, of about 55 tenants | 122 / 232 | 108 / 173 |
| Loss 2 | 121 / 355 | 103 / 180 |
| Loss 3 | 113 / 209 | 117 / 225 |
| Loss 4 | 132 / 244 | 137 / 389 |
| Loss 5, of about 100 tenants | 130 / 265 | 160 / 529 |
| The servers' CPU before a fault | 37% | 41% |
| Failed reads of lost tenants in the next 3 s, by seed | 0; 0; 0 | 90; 53; 225 |

**The fixes made the p99 worse in all three pairs.** The first two losses are faster, and all of their first answers are within 200. The last two, in which the survivors inherit the most, are slower. The refusals come from the admission of cold requests, which [ended the timeouts of an overload](cold-admission.md) and caused [bug 480](bugs/480-standby-loads-delay-requests.md). The longer tail of first answers was not traced. Earlier comparisons missed most of it: they had neighbouring commits, or tenants of only 200 MB.

## Beside the first working version
The small cluster of [targets.md](targets.md#beside-the-first-version-and-the-last-release). Today's client needs endpoints that `143fa6a` lacks, so both ran with the benchmark of `0059abb1`. The two rows ran at the same time, on separate cores and stores. Each p99 is the maximum.

| The mix | `143fa6a` | `8c6d60f2` |
|---|---|---|
| As is | All 70 failed | 102 / 180, of 84 |
| With `--total-mb-per-s 500` | 163 / 669, of 66; 67% within 200 | 94 / 171, of 90 |
