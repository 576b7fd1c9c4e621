# Bug 309: a write stayed unknown although its tenant was reachable

- **Status:** fixed.
- **Found by:** a model-run check of the core under faults.
- **Symptom:** after the loss of an owner and its standby, or 13 s without a connection, a driver waited for its whole timeout and got `OUTCOME_UNKNOWN`.
- **Cause:** a busy owner forgets timed keys after 10 s, and a new one has none from before its manifest. A key with an old position was then undecidable.
- **Fix:** the owner reads the retained log backward, 32 records at a time, until it has the key or a commit that is 4 s older. All waiting copies share the search and its result. Keeping the ids for a driver's timeout would cost about 110 bytes for each write on two servers, and would not help a new owner.
- **Test:** `tests/cases/clients/driver_write_stays_unknown.py`, in both variants, `old_timed_key_is_found_in_the_log_and_a_key_from_the_future_never_runs`, and the planted bug `SkippedSearchRecord`.
- **Cost:** only a copy that was refused before pays for a search. A key stays undecidable beyond the retained log, or 262,144 later keys.
