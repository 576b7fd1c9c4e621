# Log probes piled up without bound

**Found by** a model-run check of client histories and of overload.

**Cases:** `tests/cases/replication/log_probes_livelock_after_partition.py`, `tests/cases/object_store/cold_start_under_read_limit_never_recovers.py`, `tests/cases/object_store/short_outage_leaves_backlog_of_probes.py`.

**Symptom.** After a partition, a store outage or a cold start, the store stayed at its read limit for minutes or for good, and requests hung.

**Cause.** A replica started a probe every 8 ms while requests arrived, however many were running. Each read a window of slots. They queued behind each other, and so took ever longer and read ever more.

**Fix.** One probe runs at a time. Requests that arrive meanwhile share the next, because a read cannot rely on a probe that began before it. If the store fails the running probe, the next fails with it.

**Tests:** `crates/pagefill-cluster/tests/log_probes.rs`.

**Cost.** A request that needs a probe may wait for two round trips to the store instead of one.

**Repeated rack losses.** `tests/cases/overload/repeated_rack_losses_recover.py` recovers with 240 servers, and with 120 under a read limit; docs/fleet.md has the figures. It has not run on `2c31e40`, so it does not show that this bug caused the collapse at 600 servers. Two trial runs with 24 servers, 240 tenants and 500 reads a second did worse. With 512 setup requests in flight, misses failed after 10 s of `SlowDown` before any loss. With 24 in flight, the setup overlapped the first losses; the hottest tenant then failed 2.6% of its requests, and 6 of 82 fills were unfinished after 87 s. The case's default wait for the fills, 190 s, was chosen after that run.
