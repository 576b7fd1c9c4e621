# Bug 501: a pass escaped the CPU quota, and its late charge locked the tenant out

- **Status:** fixed.
- **Found by:** a model-run check of SQL on missing pages.
- **Case:** `tests/cases/overload/cold_pass_escapes_cpu_quota.py`.
- **Symptom:** with a quota of 0.1 cores, an abandoned query used 11 s of a core. Every request then got `OVERLOADED` for 105 s.
- **Cause:** a pass of run-ahead was neither paced nor stopped, and was charged at its end. Likewise, a request's time slice that ended in a wait for a page was charged only at the request's end.
- **Fix:** a queued pass ends after 25 ms unless the quota has room for it, and a pass inside a miss is paced like its statement. A request pays for its earlier slices once they add up to 25 ms. See [the design](../pass-time-limits.md).
- **Test:** `queued_pass_ends_when_the_quota_refuses_it`, `long_pass_is_paced_by_its_request`, `spare_time_is_a_third_of_the_unused_burst`, `slices_that_end_in_a_wait_are_charged_during_the_run`.
