# Bug 534: a crash loses the last minute of usage counts

- **Status:** open, by [design](../quotas-and-usage.md#where-the-counters-live).
- **Found by:** reading.
- **Test:** `usage::expected_failure_of_bug_534_counts_of_the_last_minute_are_lost_with_their_server`.
- **Symptom:** a report lacks what a lost server counted since its last flush: up to a minute, or since it last reached the store. A request that a failover interrupts can count twice.
- **Cause:** a server counts in memory, and flushes once a minute and before each report.
- **Why it stays:** a count survives its server only if it is on another machine before the response leaves. Each read would then wait for a store write or a replication round trip, and with the first it would fail in a store outage. Counts in commit records are exact only for writes. A local file is lost with its server's disk, and a shorter interval only narrows the window, for proportionally more PUTs. None of these was built.
- **The double count:** the old owner cannot know whether its response has arrived, and a repeated read has no key by which the new owner could recognize it. Both servers have done the work.
