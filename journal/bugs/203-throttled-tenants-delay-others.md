# Bug 203: throttled tenants delayed the commits of an unthrottled one (narrowed)

- **Found by:** a model-run check of recent fixes.
- **Case:** `tests/cases/object_store/throttled_tenants_delay_others.py`.
- **Symptom:** while the store throttled every request of 40 tenants, another tenant's write waited up to 9.2 s, where it
  takes 0.09 s otherwise. Nothing was lost.
- **Cause:** a throttled request kept its permit through 10 s of retries, and throttling lowered the limit of the whole lane.
  Before [bug 184](184-throttled-retries-in-a-burst-of-opens.md)'s fix, 40 tenants caused no delay and 70 the same one.
- **Fix:**
  - The lower limit applies only to tenants that were throttled in that lane in the last 10 s, and counts only their
    requests. It halves with every four throttled tenants, in place of eight.
  - While that limit is reached, a throttled request releases its permit after its backoff and queues for its retry. In a
    burst of opens every tenant starts as unthrottled, but sends only first attempts above the limit.
  - Time in the queue does not count toward a timeout. It does once a tenant has had 24 throttled replies in a row.
- **Result:** the slowest write takes 0.12 s beside 40 throttled tenants, and 0.08 s beside 200. Bug 184 has the figures for bursts.
- **Tried and failed:**
  - Counting queue time from a tenant's first retry failed reads in the burst of 40,000 tenants.
  - Counting a tenant as throttled whenever it retries doubled that burst's time. That now takes three throttled replies in a row.
  - Halving with every eight or five tenants took up to 139 and 135 requests for each open, where four takes 119.
- **Tests,** in `crates/pagefill-store/tests/scheduling/overload.rs`: `throttled_tenants_do_not_delay_other_tenants` and
  `tenant_with_one_throttled_reply_does_not_wait_for_the_timeouts_of_others` each waited 9 s without the fix.
  `requests_of_throttled_tenants_fail_in_time_and_at_a_bounded_rate` bounds its cost.
- **Cost:** throttled tenants take turns on about 20 permits. With more of them, each retries less often, and a request
  that is always throttled can take longer than 10 s to fail: under 20 s with 70 tenants, and longer with more. A tenant
  with a single throttled reply shares those turns for 10 s, which delays a store request by under 3 s beside 70 such tenants.
  The slowest SQL write of four writers then took 4.0 to 5.5 s in three runs, and 0.10 s in the control.

## The prefetch and upload windows (fixed)

- **Found by:** a later model-run check of this fix.
- **Case:** `tests/cases/object_store/throttled_scans_delay_other_scans.py`, also with `--stall`.
- **Symptom:** beside four throttled or stalled scans, another tenant's scan of 54 MB took 9.7 to 10.9 s in place of 0.4 s.
  In virtual time, one throttled upload of 16 MiB also made another tenant's upload fail after 30 s.
- **Cause:** such requests kept their bytes in the server's one prefetch or upload window until their timeout.
- **Fix:** a request is blocked once an attempt has failed or stalled. Up to 128 MiB of blocked requests in each of those
  two lanes do not count against the window, for a tenant that has no request in flight there, or whose latest reply was
  prompt and that was not throttled in the last 10 s. A queue on the link stalls requests too, so an unthrottled tenant
  without a prompt reply sends only 64 KiB of a prefetch above the window.
- **Tests,** in the same file: `throttled_or_stalled_prefetches_do_not_delay_another_tenants_scan` and
  `throttled_or_stalled_uploads_do_not_delay_another_tenants_upload` failed without the fix.
  `prefetches_behind_a_shared_queue_stay_near_the_window` bounds its cost.
- **Cost:** up to 128 MiB more in flight in each lane, and one more round trip for a scan beside blocked ones.
- **Open:** background work can still wait for other tenants' timeouts. Throttled tenants can hold both
  of a server's permits for large compactions, and their fill and compaction reads count against its background window.
  An upload of 16 MiB counts as stalled only after 11 to 21 s. No fix was tried for these.
  `expected_failure_of_bug_203_fill_read_times_out_behind_throttled_tenants` shows the wait for the window: behind 48
  reads of four throttled tenants, with no other traffic, a fill read fails after 30 s. The rest is
  known only by reading. That window bounds the latency of misses, so a bypass of it needs a rack-loss measurement.
