# Bug 199: a late response made the router forget its retry

- **Found by:** the simulation, in 2 of about 1,200 seeds. A model-run check of recent fixes then showed it on separate processes, with an owner that pauses for 50 to 300 ms. No release has it.
- **Case:** `tests/cases/replication/late_response_panics_router.py`.
- **Symptom:** the request's task panicked with `the call has added its receiver`.
- **Cause:** two changes that were each right alone. Since [bug 187](187-planned-change-loses-response.md) the first attempt's call stays open beside its retry. Since `e887a95` a response cleared the receivers of all attempts, which it took for earlier ones. The retry then missed its entry. Had its reply been lost, it would have been neither cancelled nor waited out.
- **Fix:** receivers are kept by call index, and a response clears only its own and earlier ones.
- **Test:** `late_response_may_precede_the_result_of_its_retry` panics without the fix.
- **Cost:** none measured.
