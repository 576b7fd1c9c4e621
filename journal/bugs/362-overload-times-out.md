# Bug 362: under overload, cold requests time out and none is refused

- **Status:** open. No fix has been tried.
- **Found by:** a model-run check of the limits.
- **Case:** `tests/cases/overload/cold_reads_time_out_without_refusal.py`, `tests/cases/overload/zone_loss_times_out_without_refusal.py`.
- **Cause:** cold requests wait in run-ahead's queues, which the scheduler neither sees nor charges at their cost.
