# Bug 296: a committed write got "nothing was applied"

- **Status:** fixed.
- **Found by:** a model-run check of the core under faults.
- **Symptom:** with `Pagefill-Timeout-Ms`, and links to the owner that stalled for about a takeover, up to 86 committed writes got `UNAVAILABLE`.
- **Cause:** the router reported a missed deadline if no attempt was unanswered. The late reply to an attempt that it had given up counted as an answer, even a success.
- **Fix:** once an attempt is lost, the deadline gives `OUTCOME_UNKNOWN`.
- **Test:** `applied_write_never_misses_its_deadline_as_not_applied`, in virtual time, and `tests/cases/replication/timed_out_write_is_applied.py`.
