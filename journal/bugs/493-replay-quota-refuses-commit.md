# Bug 493: repeated keys got the requests of an open transaction refused

- **Status:** fixed.
- **Found by:** a model's reading of the fix of [bug 378](378-repeated-key-escapes-quota.md).
- **Symptom:** while recorded responses had used up the CPU quota, a driver's `COMMIT` got `OVERLOADED`, and its transaction
  kept the write lock.
- **Cause:** `admit_keyed_copy` refused every copy with a key.
- **Fix:** a request whose baton names a suspended stream is not refused there. It is no repetition, which would have used that baton.
- **Test:** `recorded_responses_do_not_get_the_commit_of_a_transaction_refused`.
