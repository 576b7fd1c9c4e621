# Bug 362: under overload, cold requests time out and none is refused

- **Status:** fixed.
- **Found by:** a model-run check of the limits.
- **Cases:** `tests/cases/overload/cold_reads_time_out_without_refusal.py` and `zone_loss_times_out_without_refusal.py`. They measure rates, so `run` leaves them out.
- **Symptom:** at three times a server's capacity, 66 to 77% of the reads of missing pages timed out, and none was refused.
- **Cause:** such requests waited in run-ahead's own queues, which had no limit on delay. And a turn charged any request 30 to 400 µs, and admitted more as the runtime got later, so a backlog of other requests waited in the runtime.
- **Fix:** passes are a resource of the scheduler, and turns shrink on a late runtime. [The design](../cold-admission.md) has the measurements.
- **Tests:** `cold_reads_beyond_the_capacity_are_refused_and_hot_ones_are_not` in `crates/pagefill-cluster/tests/cluster/cold_requests.rs`, and those of `passes.rs` and `lateness.rs` in that crate's `src/execution/scheduler`.
