# Bug 220: a level change failed with `UNAVAILABLE` and was applied afterwards

- **Found by:** a model-run check of the core.
- **Case:** `tests/cases/administration/refused_level_change_is_applied.py`.
- **Symptom:** PUTs stalled for 30 s while the tenant had a writer. The change to `replicated` returned 503, and took effect
  once the store was back.
- **Cause:** the first attempt sent its seal and timed out. The retry failed before it looked at the level, and the router
  returned that error. This is right only for requests that have a receipt.
- **Fix:** `run_operation` returns `OUTCOME_UNKNOWN` for any error of a retry. The admin API had a similar mistake: after a
  successful change it returned the error of its status request. That is now `OUTCOME_UNKNOWN` too, and the message says
  that the change was applied.
- **Tests:** `level_change_whose_retry_fails_has_an_unknown_outcome` and `failed_status_does_not_deny_the_change_before_it`.
- **Cost:** none.
