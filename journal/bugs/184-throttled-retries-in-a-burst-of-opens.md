# Bug 184: a burst of opens exceeds 150 store requests for each tenant

**The request count is fixed. A few first requests still fail; see [below](#first-requests-that-fail-open).**

- **Found by:** the simulation's `open-burst` profile, in 1 of 12 seeds. The others took 86 to 129.
- **Symptom:** 600 tenants took 90,368 requests to open after the loss of every disk, where 90,000 are allowed. The store admits 1,000 a second.
- **Cause:** the burst lasted 37 s, so about 62 requests for each tenant were admitted and 59% were throttled. Each of four servers keeps up to 512 reads in flight, and retries each within about 300 ms. The retry budget applies only while no request succeeds. The rate is bounded, and does not grow with the backlog.
- **Tried and failed:** throttled retries took from that budget too, and each success added one retry to it. Three seeds went from 151, 127 and 129 requests to 123, 126 and 120. But more requests failed with `UNAVAILABLE`: 31 in place of 12, and 2 in place of 0, in the two seeds that had passed. Retries then wait while first attempts do not, so more of them reach their 10 s. I reverted it.
- **Fix:** a lane's limit was divided by 1 + n/8 with n throttled tenants. It was changed to halve with every eight, so more reads wait in the queue, where their timeout does not run. Since [bug 203](203-throttled-tenants-delay-others.md) it halves with every four, and applies only to throttled tenants.
- **Result:** of the same 12 seeds none fails, and the most is 125 requests for each open. Requests that failed fell from 138 in the 11 seeds that had passed to 31 in all 12.
- **Test:** `throttled_burst_of_600_opens_stays_within_its_request_limit`, which is the failed seed. It was not measured on real processes.
- **Cost:** the longest burst took 58 s in place of 55 s. About 32 tenants whose every request is throttled filled a lane, where 60 had, until bug 203's fix.

## First requests that fail (open)

- **Cause:** an open in a burst takes 20 s or more, mostly in the store client's queue. The failures that were inspected are not timeouts of store calls. They are the router's 15 s (`no server took a request`) and the takeover's 12 s (`cannot take over tenant`).
- **Narrowed:** a lookup of the owner that yields a first or later epoch no longer counts toward the router's 15 s, up to 60 s in all, as in [bug 169](169-handover-outlasts-routing-timeout.md).
- **Tried without effect:** the same for the first route that a read receives.
- **Narrowed again:** a seal may take 60 s in place of 12 s while its tenant has a store call queued or in flight, and none of the seal's has failed. In seeds 0 to 23, failed requests fell from 27 to 17. Extending it only while the store throttles gave the same 17, but did not help on a store that is only slow.
- **Not diagnosed:** why the remaining requests need another round.
- **Test:** `request_is_routed_again_after_an_open_that_outlasts_the_routing_timeout` in `crates/pagefill-cluster/tests/slow_open.rs`.
- **Expected failure:** `expected_failure_of_bug_184_first_request_fails_while_its_tenant_opens`, in the same file and in virtual time. It shows the router's timeout with a fixed delay, because the seeds in which a burst has a failure change with the code.
- **Cost:** a request can take longer to fail. With 6 s for every store request, a first read failed after 108 s in place of 60 s.

`pagefill-sim run --profile open-burst --count 12`, with `--first-seed` 0 and 12. The constants of bug 203's fix were chosen on the first 12 seeds.

| Build | Most requests for each open | Failed requests | Longest burst |
|---|---|---|---|
| `8bebdd9` | 125; 137 | 31; 20 | 58 s; 57 s |
| With bug 203's fix | 118; not run | 47; not run | 52 s; not run |
| With the router's change too | 119; 112 | 11; 11, all reads | 52 s; 53 s |
