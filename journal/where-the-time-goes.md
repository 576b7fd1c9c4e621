# Where the time goes at 600 servers

The job: 600 servers with 40,000 tenants lose a rack six times, 28 s apart, and then one of three zones. Each lost tenant sends a request at the fault. [fleet.md](fleet.md#the-runs-with-timelines) has the command and the conditions that were not met. The tables are those of `pagefill-bench merge --breakdown`, from one run of `a657a6ed`. Times are in ms after the fault.

## The time and the limit
| | Median | p90 | p99 | Failed |
|---|---|---|---|---|
| **The limit of this hardware** | **70** | **130** | **180** | 0 |
| The first rack | 310 | 967 | 2,516 | 0.1% |
| The six racks | 504 | 1,466 | Failed | 1.3% |
| The zone | Failed | Failed | Failed | 81% |

The limit is 12 ms for the first request's delay and three network round trips, and then one store request for a read and two for a write. On an idle link, a GET took 57 at the median and 84 at p99. Writes are a fifth of the mix, so they set the p90 and the p99. The egress does not raise it: the mean answer's 96 kB take 137 at 0.7 MB/s. Nor does the CPU: at 0.4 ms for a read and 2 for a write, a rack needs 8 ms of the idle cores, and the zone 65.

## Phases
A machine has finished when its last lost tenant has, and counts once for each loss. An error never finishes.

| Phase | Limit | Half of the machines | 90% | The last | A tenant: median / p99 |
|---|---|---|---|---|---|
| **Six racks** | | | | | |
| Detection | 12 | 233 | 754 | 3,820 | 92 / 791 |
| First store request | 15 | 306 | 845 | 3,116 | 138 / 1,088 |
| First answer | 180 | 951 | 2,375 | Failed | 504 / failed |
| Takeover | 130 | 2,858 | 3,892 | Never | 1,159 / 4,192 |
| New standby loaded | 11,000 | Over 40 s | | | 21% within 40 s |
| Fill | 250,000 | Over 40 s | | | 5.6% within 40 s |
| **The zone** | | | | | |
| Detection | 12 | 2,651 | 4,204 | 5,095 | 355 / 2,486 |
| First store request | 15 | 3,318 | 4,662 | 5,196 | 764 / 3,802 |
| First answer | 180 | Failed | | | 19% within 5 s |
| Takeover | 130 | 28,558 | Never | | 5,344 / 35,973 |

A takeover's limit is 45 ms of silence and one PUT; without a write, a standby waits up to 2 s on purpose. The last two limits are a working set of 7.7 MB and a backup of 175 MB, at 0.7 MB/s. In the zone's outage most status requests timed out, so those two phases were not measured.

## Computing, sending, disk and waiting
The mean correct answer, from the servers' log lines:

| Part | Racks, fastest 90% | Slowest 10% | Zone, fastest 90% |
|---|---|---|---|
| Client, and the response | 16 (3%) | 36 (2%) | 104 (4%) |
| Waiting for detection | 106 (21%) | 282 (13%) | 237 (9%) |
| Waiting for earlier attempts and routing | 30 (6%) | 249 (11%) | 195 (7%) |
| Waiting for a takeover | 133 (27%) | 864 (40%) | 946 (35%) |
| Waiting for the scheduler or a vote | 15 (3%) | 29 (1%) | 157 (6%) |
| Computing: SQL and run-ahead, with their time in the run queue | 19 (4%) | 84 (4%) | 214 (8%) |
| Waiting for pages from the store | 149 (30%) | 361 (17%) | 225 (8%) |
| Waiting for a commit or a lease | 28 (6%) | 284 (13%) | 617 (23%) |

The surviving machines, from their kernels' counters, from the fault until 90% of them had answered:

| Share of the cores' time | Racks: before | After | The last 10%, after | Zone: before | After |
|---|---|---|---|---|---|
| The servers | 23% | 31% | 38% | 27% | 45% |
| Sending: the network's tunnels, the store gateway and the kernel's own work | 25% | 29% | 27% | 31% | 34% |
| Stolen by other machines | 7% | 9% | 21% | 6% | 15% |
| Idle, with disk requests outstanding | 4% | 3% | 2% | 6% | 1% |
| Idle | 40% | 28% | 12% | 30% | 5% |
| **Share of the time in which a task waited** for a core | 35% | 51% | 72% | 46% | 81% |
| For the disk | 11% | 11% | 23% | 17% | 14% |
| Sent; written to disk, in MB/s | 9; 18 | 9; 14 | 8; 17 | 12; 37 | 5; 23 |

## Why the last ones were last
| Cause | Evidence |
|---|---|
| **A slower machine** | The median answer took 399 where under 10% of the CPU was stolen, and 2,158 where over 40% was. Eight machines had over 35% for three minutes, and no server declared itself slow for its CPU |
| **More work** | A server inherited 6 tenants at the median, and up to 28. With under 4 the median was 375, and with 16 to 23 it was 859 |
| **Waiting for others** | A third of the reads waited for a takeover, and took 880 against 385. The fills kept a queue of 150 to 190 in the store, as the servers' baselines stayed at 112 to 129 |
| **No standby** | 43% lacked one. After a loss the fills took 1,200 MB/s and the working sets 200, so the median lost tenant had 2 to 3% of its pages after 36 s |
| **The zone: every machine** | They were 95% busy for 25 s, while 300 GB went to standbys. The store's links were idle |
