# Bug 246: an owner whose PUTs failed only below `log/` kept its tenant

- **Found by:** a model-run check of an earlier check's lead.
- **Case:** `tests/cases/object_store/write_probe_misses_log_prefix.py`.
- **Symptom:** in 35 s, 69 of 70 writes failed with `OUTCOME_UNKNOWN` or `UNAVAILABLE`, although other servers could
  write. Nothing was lost.
- **Cause:** the test write went to `T/access-check`, and succeeded.
- **Fix:** it goes to `T/log/access-check`. Its condition is false, so no listing of the log ever has that key.
- **Test:** `owner_that_cannot_write_below_the_log_prefix_is_replaced`.
- **Cost:** no more requests.

If those PUTs fail for all servers, a `replicated` tenant went on writing before the fix too, also during a drain. It
stops once a member dies, as in any store outage.
