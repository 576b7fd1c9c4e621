# Bug 184: a burst of opens exceeds 150 store requests for each tenant

- **Found by:** the simulation's `open-burst` profile, in 1 of 12 seeds. The others took 86 to 129.
- **Symptom:** 600 tenants took 90,368 requests to open after the loss of every disk, where 90,000 are allowed. The store admits 1,000 a second.
- **Cause:** the burst lasted 37 s, so about 62 requests for each tenant were admitted and 59% were throttled. Each of four servers keeps up to 512 reads in flight, and retries each within about 300 ms. The retry budget applies only while no request succeeds. The rate is bounded, and does not grow with the backlog.
- **Tried and failed:** throttled retries took from that budget too, and each success added one retry to it. Three seeds went from 151, 127 and 129 requests to 123, 126 and 120. But more requests failed with `UNAVAILABLE`: 31 in place of 12, and 2 in place of 0, in the two seeds that had passed. Retries then wait while first attempts do not, so more of them reach their 10 s. I reverted it.
- **Fix:** a lane's limit was divided by 1 + n/8 with n throttled tenants. It now halves with every eight, so more reads wait in the queue, where their timeout does not run. Up to eight, the limit is about the same as before.
- **Result:** of the same 12 seeds none fails, and the most is 125 requests for each open. Requests that failed fell from 138 in the 11 seeds that had passed to 31 in all 12. Some still fail, after 10 s of throttled retries, and are not applied.
- **Test:** `throttled_burst_of_600_opens_stays_within_its_request_limit`, which is the failed seed. It was not measured on real processes.
- **Cost:** the longest burst took 58 s in place of 55 s. About 32 tenants whose every request is throttled now fill a lane, where 60 did; see [bug 203](bug-203-throttled-tenants-delay-others.md).
