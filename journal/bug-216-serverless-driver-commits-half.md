# Bug 216: `@tursodatabase/serverless` commits the rest of a transaction after a failed request

- **Status:** narrowed. It is open for errors that do not come from running the request.
- **Found by:** a model-run check of the clients.
- **Case:** `tests/cases/clients/serverless_driver_commits_half.py`, also with `--idle`. With `--transport` it is an expected failure.
- **Symptom:** of a debit and a credit in `Promise.all`, the first failed with `STREAM_EXPIRED` and the second committed.
- **Cause:** version 1.4.1 drops its baton after any HTTP error, so its next statement autocommits on a new stream.
- **Fix:** its requests that have a baton get their error in a 200 response, with the same baton. The server recognizes them by their trailing check for autocommit mode. A `ROLLBACK` still gets the HTTP error, after which the driver opens a new stream.
- **Open:** the driver also drops its baton after a network error or a proxy's error, which no server sees, and after a refused token or body, whose baton the server has not read. Its next request equals one outside a transaction.
- **Test:** `client_patterns::serverless_driver_keeps_its_baton_until_it_rolls_back`.
- **Cost:** other clients' requests of the same form get the error in the same way.

## Two finds of a model-run check of the fix

- **A connection with no transaction failed for ever** once a stream with settings had expired (`serverless_connection_stays_expired.py`), since the driver sends no `ROLLBACK` there. A baton now records autocommit mode in a trailing byte, which `2c31e40` ignores. Such a baton gets the HTTP error, so one statement fails and the driver continues without its settings, as before the fix. Tests: `serverless_driver_drops_an_expired_baton_without_a_transaction` and `baton_of_a_stream_with_settings_records_autocommit_mode`.
- **`transaction()` replaced `OUTCOME_UNKNOWN` by the HTTP error of its `ROLLBACK`** (`serverless_rollback_hides_unknown_outcome.py`), so a commit looked as if it was not applied. The baton that comes with `OUTCOME_UNKNOWN` now has a suffix, with which that `ROLLBACK` gets no HTTP error. Other rollbacks keep the error, which may be the only report of lost settings. Test: `serverless_rollback_succeeds_after_an_unknown_outcome`.
