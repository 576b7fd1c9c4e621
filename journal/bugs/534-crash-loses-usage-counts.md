# Bug 534: a crash loses the last minute of usage counts

- **Status:** open; tried and failed. It follows from the [design](../quotas-and-usage.md#where-the-counters-live).
- **Found by:** reading.
- **Tests:** the two `usage::expected_failure_of_bug_534_*`.
- **Symptom:** a report lacks what a lost server counted since its last flush: up to a minute, or since it last reached the store. A request that a failover interrupts can count twice.
- **Cause:** a server counts in memory, and flushes once a minute and before each report.
- **Why it stays:** a count survives its server only if it is on another machine before the response leaves. Each read would then wait for a store write or a replication round trip, and with the first it would fail in a store outage. Counts in commit records are exact only for writes. A local file is lost with its server's disk, and a shorter interval only narrows the window, for proportionally more PUTs.
- **Tried:** flushing before each response, with three server processes, a `replicated` tenant and the stand-in's default latency. After `SIGKILL` the report had 100 of 100 reads instead of 0. But the median read took 124 ms instead of 2.8 ms on a busy machine, and in a store outage a local read failed after 5 s instead of succeeding. The other options were not built.
- **The double count:** the old owner cannot know whether its response has arrived, and a repeated read has no key by which the new owner could recognize it. Both servers have done the work.
- **Tried for that:** not counting a router's retry. A write whose reply was lost then counted once, but one whose first attempt never arrived counted 0 times instead of once. A read still counted twice.
