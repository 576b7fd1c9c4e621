# Bug 480: after a rack's loss, standby loads delay and fail other requests

- **Status:** open. It is a regression of the fixes of bugs 362 and 366. Those stay, as without them most requests time out under overload, and new standbys hardly load.
- **Found by:** [the main benchmark](../speed-changes.md).
- **Case:** `tests/cases/overload/standby_loads_delay_requests.py`, an expected failure. It measures rates, so CI skips it. Of two runs on `2eeb6255`, one had no failed read, and the other one and a p99 of 663 ms.
- **Symptom:** in the 3 s after a fault, other tenants' reads take 3,099 ms at p99, against 376 before those fixes. 0.4% of them and 1.6% of the lost tenants' get `OVERLOADED`, against none.
- **Likely cause:** a standby's first load bypasses the scheduler, at 32 MB/s even under CPU pressure. That makes the runtime late, and the scheduler then shrinks the turns of requests.
- **Tried:** one constant at a time on `2eeb6255`, with 16 servers, 512 tenants of 200 MB, and seeds 0 and 2. Cells are the p99 in ms of reads in those 3 s, and their failures.

| Build | Lost tenants | Other tenants | First answers within 200 ms |
|---|---|---|---|
| Unchanged | 2,609, 2,886; 21, 36 failed | 232, 342; 0, 12 failed | 96%, 94% |
| `TARGET_TASK_DELAY` of 64 ms, not 8 | 485, 516; 0, 4 failed | 133, 132; none failed | 94%, 94% |
| `PRESSURE_BYTES_PER_SECOND` of 2 MB/s, not 32 | 294, 382; none failed | 104, 83; none failed | 97%, 97% |

- **Possible fix:** the lower rate is best, and standbys received almost as much. Alone, it would probably bring bug 366 back, whose servers stall with idle cores. So lower the rate while requests wait for turns, or charge loads to the scheduler. Neither variant has run the cases of 362 and 366.
