# Bug 184: a burst of opens exceeds 150 store requests for each tenant

**Open.**

- **Found by:** the simulation's `open-burst` profile, in 1 of 12 seeds. The others took 86 to 129.
- **Symptom:** 600 tenants took 90,368 requests to open after the loss of every disk, where 90,000 are allowed. The store admits 1,000 a second.
- **Cause:** the burst lasted 37 s, so about 62 requests for each tenant were admitted and 59% were throttled. Each of four servers keeps up to 512 reads in flight, and retries each within about 300 ms. The retry budget applies only while no request succeeds. The rate is bounded, and does not grow with the backlog.
- **Tried and failed:** throttled retries took from that budget too, and each success added one retry to it. Three seeds went from 151, 127 and 129 requests to 123, 126 and 120. But more requests failed with `UNAVAILABLE`: 31 in place of 12, and 2 in place of 0, in the two seeds that had passed. Retries then wait while first attempts do not, so more of them reach their 10 s. I reverted it.
- **Not tried:** lowering the number of reads in flight under throttling. Reads would then wait in the queue, where their timeout does not run.
- **Expected failure:** `expected_failure_of_bug_184_burst_of_opens_exceeds_its_request_limit`.
