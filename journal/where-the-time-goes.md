# Where the time goes at 600 servers

The job: 600 servers with 40,000 tenants lose a rack six times, 28 s apart, and then one of three zones. Each lost tenant sends a request at the fault. [fleet.md](fleet.md#the-runs-with-timelines) has the command and the conditions that were not met. The tables are those of `pagefill-bench merge --breakdown`, from one run each of `a657a6ed`, `69eea0c4`, `1e200862` and `8c6d60f2`. The command was the same, but the machines were not: other machines took 7%, 17%, 14% and 4% of their CPU. No change's own gain was measured at this size. Times are in ms after the fault.

## The time and the limit
| | Median | p90 | p99 | Failed |
|---|---|---|---|---|
| **The limit of this hardware** | **70** | **130** | **180** | 0 |
| **`8c6d60f2`:** the first rack | 177 | 315 | 744 | 0 |
| The six racks | 237 | 456 | 898 | 0.01% |
| The zone | 2,742 | Failed | Failed | 31% |
| **`1e200862`:** the first rack | 245 | 412 | 1,257 | 0 |
| The six racks | 278 | 608 | 2,064 | 0.4% |
| The zone | 3,526 | Failed | Failed | 37% |
| **`69eea0c4`:** the first rack | 287 | 581 | 1,943 | 0.2% |
| The six racks | 329 | 865 | 2,749 | 0.2% |
| The zone | 4,990 | Failed | Failed | 50% |
| **`a657a6ed`:** the first rack | 310 | 967 | 2,516 | 0.1% |
| The six racks | 504 | 1,466 | Failed | 1.3% |
| The zone | Failed | Failed | Failed | 81% |

The limit is 12 ms for the first request's delay and three network round trips, and then one store request for a read and two for a write. On an idle link, a GET took 57 at the median and 84 at p99. Writes are a fifth of the mix, so they set the p90 and the p99. The egress does not raise it: the mean answer's 69 to 96 kB take at most 137 at 0.7 MB/s. Nor does the CPU: at 0.4 ms for a read and 2 for a write, a rack needs 8 ms of the idle cores, and the zone 65.

After a rack's loss, `8c6d60f2` takes 3.4 times the limit at the median, and 5.0 times at p99.

## `8c6d60f2`
It has the fixes up to bug 550. **Its machines were much quieter than those of the earlier runs, so the gain is not shown to be the code's.** On machines with under 10% of their CPU stolen, `1e200862` took 250 / 1,043, and `69eea0c4` 277 / 1,218.

### Phases
| Phase | Limit | Half of the machines | 90% | The last | A tenant: median / p99 |
|---|---|---|---|---|---|
| **Six racks** | | | | | |
| Detection | 12 | 137 | 294 | 3,371 | 37 / 267 |
| First store request | 15 | 189 | 428 | 2,025 | 63 / 429 |
| First answer | 180 | 386 | 648 | Failed | 237 / 898 |
| Takeover | 130 | 2,462 | 3,237 | 5,769 | 1,556 / 3,315 |
| New standby loaded | 11,000 | 28,010 | Over 40 s | | Half within 8 s, 90% within 20 s, 97% within 40 s |
| Fill | 250,000 | Over 40 s | | | 3.8% within 40 s |
| **The zone** | | | | | |
| Detection | 12 | 1,479 | 2,444 | 4,289 | 191 / 1,421 |
| First store request | 15 | 2,235 | 3,335 | 4,838 | 463 / 2,606 |
| First answer | 180 | Failed | | | 69% within 5 s |
| Takeover | 130 | 14,331 | 22,722 | Not logged | 3,632 / 18,877 |

The logs have no takeover for 0.5% of the racks' tenants. That was not traced; all of them were read back.

### Computing, sending, disk and waiting
| Part of the mean correct answer | Racks, fastest 90% | Slowest 10% | Zone, fastest 90% |
|---|---|---|---|
| Client, and the response | 15 (7%) | 18 (3%) | 128 (8%) |
| Waiting for detection | 45 (19%) | 102 (16%) | 187 (11%) |
| Waiting for earlier attempts and routing | 4 (2%) | 45 (7%) | 107 (6%) |
| Waiting for a takeover | 14 (6%) | 117 (18%) | 281 (17%) |
| Waiting for the scheduler or a vote | 13 (6%) | 28 (4%) | 182 (11%) |
| Computing: SQL and run-ahead, with their time in the run queue | 18 (8%) | 62 (10%) | 164 (10%) |
| Waiting for pages from the store | 105 (45%) | 209 (33%) | 391 (23%) |
| Waiting for a commit or a lease | 18 (8%) | 56 (9%) | 256 (15%) |

| Share of the survivors' cores | Racks: before | After | The last 10%, after | Zone: before | After |
|---|---|---|---|---|---|
| The servers | 22% | 32% | 44% | 20% | 44% |
| Sending: the network's tunnels, the store gateway and the kernel's own work | 20% | 28% | 33% | 20% | 35% |
| Stolen by other machines | 4% | 5% | 14% | 4% | 14% |
| Idle, with disk requests outstanding | 6% | 4% | 2% | 7% | 2% |
| Idle | 49% | 31% | 7% | 49% | 6% |
| **Share of the time in which a task waited** for a core | 25% | 48% | 79% | 25% | 81% |
| For the disk | 13% | 12% | 16% | 17% | 12% |
| Sent; written to disk, in MB/s | 9; 23 | 7; 14 | 7; 22 | 11; 19 | 7; 10 |

### Why the last ones were last, and what stands in the way
| Cause | Evidence |
|---|---|
| **Their CPU was full** | The last 10% of the machines were 7% idle, against 31%, and lost 14% to other machines |
| **More work** | They inherited 26 tenants, against 18. The later losses took more tenants, up to 2,955 against the first one's 1,853, and their p99 was 1,100 against 744 |
| **Waiting for pages** | It is 45% of a typical answer: 105, against one store request of about 57 |
| **Not the standbys** | 3% of the tenants lacked one, and they were no more frequent on the last machines |
| **The zone: every machine** | They were 44% busy before and 93% after, and each inherited about 110 tenants. All 3,636 failed first requests ended at the client's timeout, and none by a refusal |

There were 293 failovers from live servers around the seven losses.

## `1e200862`
It has the fixes of bugs 362 to 385, the [early hedge](early-hedges.md) and the first [shorter takeovers](takeover-round-trips.md). It lacks a write's early lookup (`72516da4`), the earlier seal (`8755bbd2`) and the later changes of [admission](cold-admission.md).

### Phases
A machine has finished when its last lost tenant has, and counts once for each loss. An error never finishes.

| Phase | Limit | Half of the machines | 90% | The last | A tenant: median / p99 |
|---|---|---|---|---|---|
| **Six racks** | | | | | |
| Detection | 12 | 169 | 362 | 3,909 | 48 / 353 |
| First store request | 15 | 214 | 499 | 3,136 | 78 / 651 |
| First answer | 180 | 494 | 1,004 | Failed | 278 / 2,064 |
| Takeover | 130 | 2,453 | 2,924 | 19,824 | 1,609 / 4,512 |
| New standby loaded | 11,000 | Over 40 s | | | 44% within 12 s, 52% within 16 s, 88% within 40 s |
| Fill | 250,000 | Over 40 s | | | 2.0% within 40 s |
| **The zone** | | | | | |
| Detection | 12 | 1,495 | 3,181 | 4,579 | 220 / 1,433 |
| First store request | 15 | 2,382 | 3,415 | 4,542 | 491 / 2,757 |
| First answer | 180 | Failed | | | 63% within 5 s |
| Takeover | 130 | 12,570 | 20,738 | 39,823 | 3,700 / 15,925 |

Every tenant of a lost rack was taken over. The log has no takeover for 69, whose statuses all name a new owner on the one machine whose report was incomplete. 20 others had left before the fault, and are not counted (bug 385).

### Computing, sending, disk and waiting
| Part of the mean correct answer | Racks, fastest 90% | Slowest 10% | Zone, fastest 90% |
|---|---|---|---|
| Client, and the response | 19 (7%) | 36 (4%) | 115 (6%) |
| Waiting for detection | 52 (19%) | 142 (14%) | 185 (10%) |
| Waiting for earlier attempts and routing | 7 (3%) | 94 (10%) | 120 (6%) |
| Waiting for a takeover | 26 (10%) | 235 (24%) | 343 (18%) |
| Waiting for the scheduler or a vote | 16 (6%) | 66 (7%) | 272 (15%) |
| Computing: SQL and run-ahead, with their time in the run queue | 18 (6%) | 71 (7%) | 184 (10%) |
| Waiting for pages from the store | 120 (43%) | 254 (26%) | 465 (25%) |
| Waiting for a commit or a lease | 18 (6%) | 89 (9%) | 189 (10%) |

| Share of the survivors' cores | Racks: before | After | The last 10%, after | Zone: before | After |
|---|---|---|---|---|---|
| The servers | 27% | 32% | 42% | 28% | 45% |
| Sending: the network's tunnels, the store gateway and the kernel's own work | 20% | 23% | 25% | 22% | 33% |
| Stolen by other machines | 14% | 13% | 23% | 14% | 15% |
| Idle, with disk requests outstanding | 5% | 4% | 3% | 7% | 2% |
| Idle | 34% | 28% | 7% | 29% | 6% |
| **Share of the time in which a task waited** for a core | 38% | 49% | 77% | 42% | 80% |
| For the disk | 15% | 14% | 21% | 21% | 16% |
| Sent; written to disk, in MB/s | 14; 25 | 10; 22 | 8; 28 | 8; 44 | 7; 24 |

### Why the last ones were last, and what stands in the way
**The best predictor of a first answer is how busy its machine was around the fault,** stolen time included. Each of an answer's steps then waits for a core. The table has the answers that were followed by a logged takeover, by the machine that took over.

| Busy | Answers | Median | p90 | p99 |
|---|---|---|---|---|
| 40 to 50% | 335 | 175 | 343 | 1,024 |
| 50 to 60% | 1,203 | 197 | 319 | 521 |
| 60 to 70% | 2,284 | 219 | 366 | 614 |
| 70 to 80% | 3,511 | 272 | 455 | 660 |
| 80 to 90% | 3,163 | 339 | 636 | 1,095 |
| Over 90% | 1,632 | 570 | 1,623 | Failed |

So even spreading and idle machines would not reach 140 / 360 with this build.

| Cause | Evidence |
|---|---|
| **Background transfers take the CPU** | Between losses, standbys received about 2,500 MB/s and fills read 800 to 1,400. Each loss needs about 70 GB of working sets, so the next one finds them still loading. Faster loads (bug 366) and faster answers compete here |
| **False alarms take some too** | Clients sent 45,000 pings a second for 20,000 requests, and 11% of the requests started work on a standby in vain |
| **Waiting for pages** | It takes 120, although the store served a GET in 65 / 193. The rest is second rounds, and the way through the gateway and the run queue. The store's longest queue was 42 at the median |
| **Writes** | They take 381 / 2,940, against 216 / 1,882 for indexed reads. Both levels are alike |
| **A slower machine** | With under 10% of the CPU stolen, 250 / 1,043. With over 40%, as for 3% of the answers, 533 / 4,154 |
| **More work** | The median server inherited 6, 7, 7, 7, 7 and 9 tenants, and the busiest 10, 11, 13, 16, 28 and 25. That is within twice the median for three losses |
| **Stalled disks** | 48 servers drained for that, with reads or writes of about 1 to 2 s. Their tenants' fills ran from the setup on |
| **No standby** | 8% lacked one, and took 385 at the median, against 270 |
| **Failovers from live servers** | 364 around the seven losses, against 2,634 |
| **The zone: every machine** | They were 93% busy, and each inherited 114 tenants. Servers refused up to 5,000 requests a second, yet 4,588 of the 4,608 failed first requests ended by the client's timeout. Standbys still received 3,200 MB/s. A takeover took 348 until its seal began, and 1,702 more until it could acknowledge writes |

## `69eea0c4`
### Phases
| Phase | Limit | Half of the machines | 90% | The last | A tenant: median / p99 |
|---|---|---|---|---|---|
| **Six racks** | | | | | |
| Detection | 12 | 256 | 551 | 4,111 | 78 / 552 |
| First store request | 15 | 299 | 675 | 2,432 | 122 / 912 |
| First answer | 180 | 640 | 1,628 | Failed | 329 / 2,749 |
| Takeover | 130 | 2,661 | 3,469 | Never | 1,651 / 4,032 |
| New standby loaded | 11,000 | Over 40 s | | | 31% within 40 s |
| Fill | 250,000 | Over 40 s | | | 1.8% within 40 s |
| **The zone** | | | | | |
| Detection | 12 | 1,619 | 3,836 | 5,082 | 286 / 1,767 |
| First store request | 15 | 2,504 | 4,365 | 5,109 | 634 / 3,422 |
| First answer | 180 | Failed | | | 50% within 5 s |
| Takeover | 130 | 15,771 | Never | | 4,863 / 22,838 |

A takeover's limit is 45 ms of silence and one PUT; without a write, a standby waits up to 2 s on purpose. The last two limits are a working set of 7.7 MB and a backup of 175 MB, at 0.7 MB/s. In the zone's outage most status requests timed out, so those two phases were not measured. "Never" means that no takeover was logged before the next loss or the end, as for 0.3% of the tenants; the cause was not found.

### Computing, sending, disk and waiting
The mean correct answer, from the servers' log lines:

| Part | Racks, fastest 90% | Slowest 10% | Zone, fastest 90% |
|---|---|---|---|
| Client, and the response | 18 (6%) | 34 (2%) | 93 (5%) |
| Waiting for detection | 90 (27%) | 263 (19%) | 231 (12%) |
| Waiting for earlier attempts and routing | 10 (3%) | 149 (11%) | 128 (7%) |
| Waiting for a takeover | 36 (11%) | 303 (21%) | 371 (19%) |
| Waiting for the scheduler or a vote | 17 (5%) | 50 (4%) | 220 (12%) |
| Computing: SQL and run-ahead, with their time in the run queue | 21 (6%) | 113 (8%) | 206 (11%) |
| Waiting for pages from the store | 127 (38%) | 395 (28%) | 424 (22%) |
| Waiting for a commit or a lease | 14 (4%) | 116 (8%) | 247 (13%) |

The surviving machines, from their kernels' counters, from the fault until 90% of them had answered. Sending is the CPU time of everything but the servers.

| Share of the cores' time | Racks: before | After | The last 10%, after | Zone: before | After |
|---|---|---|---|---|---|
| The servers | 25% | 30% | 36% | 28% | 45% |
| Sending: the network's tunnels, the store gateway and the kernel's own work | 18% | 20% | 18% | 23% | 32% |
| Stolen by other machines | 17% | 16% | 32% | 14% | 16% |
| Idle, with disk requests outstanding | 4% | 4% | 3% | 7% | 2% |
| Idle | 36% | 31% | 12% | 29% | 6% |
| **Share of the time in which a task waited** for a core | 36% | 45% | 69% | 43% | 81% |
| For the disk | 12% | 12% | 22% | 21% | 16% |
| Sent; written to disk, in MB/s | 12; 24 | 11; 19 | 7; 14 | 12; 63 | 5; 34 |

### Why the last ones were last, and what stands in the way
| Cause | Evidence |
|---|---|
| **A slower machine** | The answers took 277 / 1,218 where under 10% of the CPU was stolen, and 759 / failed where over 40% was, as for a ninth of them. Such machines keep their tenants, as [shedding them oscillated](fleet.md#the-setup-that-never-ended). There were 2,634 failovers from live servers, against 1,569 |
| **More work** | A server inherited 5 to 8 tenants at the median, and up to 31, which is no more even than before. With under 4 the median was 260, and with 24 or more it was 727 |
| **Waiting for detection** | It takes 58 at the median even where little CPU is stolen. From reading the client, it is about eight network round trips in series |
| **Waiting for the store** | Its longest queue fell from 191 to 48 at the median, and a GET took 67 / 244 there. The baselines are still 85 to 100 |
| **Waiting for a takeover** | Only 6% of the reads still do, but they take over 1,100 at the median, against 291 |
| **No standby** | 22% lacked one, and 37% on the last machines. The fills still take about 1,000 MB/s and the working sets 250 |
| **The zone: every machine** | They were 92% busy for 25 s. They had been 65% busy before it, partly with earlier fills, and two thirds of them remained. Nearly all failed requests timed out, and under 1% were refused, so the servers probably worked on requests that could no longer be answered in time |

## `a657a6ed`
### Phases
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

### Computing, sending, disk and waiting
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

### Why the last ones were last
| Cause | Evidence |
|---|---|
| **A slower machine** | The median answer took 399 where under 10% of the CPU was stolen, and 2,158 where over 40% was. Eight machines had over 35% for three minutes, and no server declared itself slow for its CPU |
| **More work** | A server inherited 6 tenants at the median, and up to 28. With under 4 the median was 375, and with 16 to 23 it was 859 |
| **Waiting for others** | A third of the reads waited for a takeover, and took 880 against 385. The fills kept a queue of 150 to 190 in the store, as the servers' baselines stayed at 112 to 129 |
| **No standby** | 43% lacked one. After a loss the fills took 1,200 MB/s and the working sets 200, so the median lost tenant had 2 to 3% of its pages after 36 s |
| **The zone: every machine** | They were 95% busy for 25 s, while 300 GB went to standbys. The store's links were idle |
