# Bug 468: a fast host dates a restore in place ahead

- **Status:** fixed.
- **Found by:** a model-run check of the fixes of retention.
- **Case:** `tests/cases/backup/fast_host_dates_restore_ahead.py`.
- **Symptom:** the host is 5 minutes fast, and `Date` was once ahead. After a restore in place and five commits, a fork at a later `--timestamp` has the replaced state, without an error.
- **Cause:** since [bug 455's fix](455-past-date-expires-restore-points.md), a step back of `Date` makes the server date events by its host, without an end. That fix stays, as it ended a loss with only one wrong clock.
- **Fix:** the host dates events only if the store's clock was within 60 s of it before the step, or before an earlier one.
- **Cost:** a server that has seen two different wrong dates and no correct one follows the second. That is bug 455's open variant; `expected_failure_of_bug_455_event_time_disregards_two_wrong_dates` shows it. Before this fix, that sequence gave the host's time.
