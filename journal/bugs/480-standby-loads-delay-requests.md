# Bug 480: after a rack's loss, other tenants' requests are delayed and refused

- **Status:** fixed for other tenants, and open for the busiest lost ones. It was a regression of the fix of bug 362.
- **Found by:** [the main benchmark](../speed-changes.md).
- **Symptom:** in the 3 s after a fault, other tenants' reads took 3,099 ms at p99, against 376 before that fix. 0.4% of them and 1.6% of the lost tenants' got `OVERLOADED`, against none.
- **Cause:** on a late runtime, a turn admitted only one request for each 4 ms of a worker's CPU time. A failover's other work makes the runtime late, so reads of 100 µs starved behind it. The first guess, that standby loads cause this, was wrong.
- **Fix:** a turn admits one request for each millisecond.
- **Tests:** `cheap_requests_keep_1000_grants_a_second_however_late_other_work_makes_the_runtime`. `tests/cases/overload/standby_loads_delay_requests.py` checks the other tenants, and with `--lost-tenants` is the expected failure of the rest. It measures rates, so CI skips it.

## Options
One build of `12fb6cc1` read the constants from a file. It ran 16 servers with 512 tenants of 200 MB and five faults, on a dedicated machine of 32 cores. Each figure is one run, with seed 0 or 2: the p99 in ms of reads in those 3 s, and in parentheses how many failed, of about 41,000 and 8,500. A star marks runs on a contended host.

| Change | Other tenants | Lost tenants |
|---|---|---|
| None | 2,619 (118), 922 (21) | 829 (0), failed (220) |
| Standby loads at 8 MB/s under pressure, not 32 | 576 (35), 293 (0) | 1,564 (3), failed (111) |
| At 4 MB/s | 4,517 (362), 675 (37) | Failed (123), 4,963 (92) |
| At 2 MB/s after a request has queued for 10 ms | 305 (2), 618 (2) | 3,029 (37), failed (132) |
| The same after 30 ms | 341 (0), 218 (0) | 3,269 (17), 421 (0) |
| Turns shrink from a delay of 64 ms, not 8* | 947 (1), 510 (0) | Failed (177), 2,716 (11) |
| That, and the loads' limit after 10 ms | 363 (0), 244 (0) | 4,893 (77), 3,130 (33) |
| **One request for each millisecond** | 262 (0), 227 (0), 279 (0) | 896 (6), 4,183 (72), 856 (12) |
| That, and passes may wait 3 s instead of 1 | 208 (0), 367 (0) | 3,451 (54), 3,343 (53) |
| Both, and the loads' limit after 10 ms | 314 (0), 324 (0)* | 3,884 (60), 3,043 (14) |

The chosen change is one constant, and needs no new signal. Bug 366's case passed with it, and so did both of bug 362's.

- **Cost:** in bug 362's case on one core, accepted reads took 855 and 718 ms at p99 in the two runs with this change alone, against 448 to 470 in three runs with one request for each 4 ms.

## Not fixed
The refused reads of lost tenants are those of the few busiest, at over 100 requests a second, which all miss pages. They exceed the CPU of the server that inherits several of them, and no option helped. Before bug 362's fix they took 1,893 ms at p99, and none was refused. Placing standbys by request rate was not tried. With tenants of up to 1 GB, [1.3% failed](../final-figures.md) on `c521a182`.

## Before and after
`12fb6cc1` and `a41d19e7` ran alternately in the same setup, with seeds 0, 2 and 3. The later commit also has the fixes of bugs 387 to 515. The output of one run was cut off.

| | `12fb6cc1` | `a41d19e7` |
|---|---|---|
| Other tenants' reads: p99 (failed) | 572 (23), 1,085 (23), 1,351 (72) | 264 (0), 312 (0), 431 (0) |
| Lost tenants' reads | 4,122 (60), not captured, 4,731 (65) | 2,080 (6), 1,005 (0), 603 (0) |
| First answers: median / p99; none failed | 124 / 297, not captured, 123 / 319 | 122 / 243, 121 / 297, 121 / 304 |
| Those within 200 ms | 91%, not captured, 89% | 94%, 94%, 91% |
