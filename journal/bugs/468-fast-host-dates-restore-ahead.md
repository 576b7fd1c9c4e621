# Bug 468: a fast host dates a restore in place ahead

- **Status:** open. No fix has been tried.
- **Found by:** a model-run check of the fixes of retention.
- **Case:** `tests/cases/backup/fast_host_dates_restore_ahead.py`, an expected failure.
- **Symptom:** the host is 5 minutes fast, and `Date` was once ahead. After a restore in place and five commits, a fork at a later `--timestamp` has the replaced state, without an error.
- **Cause:** since [bug 455's fix](455-past-date-expires-restore-points.md), a step back of `Date` makes the server date events by its host, without an end. That fix stays, as it ended a loss with only one wrong clock.
- **Possible fix:** end that preference, and correct a restore's date by `Last-Modified` as a commit's is.
