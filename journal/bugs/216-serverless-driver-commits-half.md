# Bug 216: `@tursodatabase/serverless` commits the rest of a transaction after a failed request

- **Status:** closed, because the driver is [refused](../refused-drivers.md). The workarounds and cases below that served only that driver are deleted.
- **Found by:** a model-run check of the clients.
- **Case:** `tests/cases/clients/serverless_driver_commits_half.py`, also with `--idle`. With `--transport`, `--proxy`, `--token` or `--body` it is an expected failure, as is `serverless_loses_settings_after_network_error.py`.
- **Symptom:** of a debit and a credit in `Promise.all`, the first failed with `STREAM_EXPIRED` and the second committed.
- **Cause:** version 1.4.1 drops its baton after any HTTP error, so its next statement autocommits on a new stream.
- **Fix:** its requests that have a baton get their error in a 200 response, with the same baton. The server recognizes them by their trailing check for autocommit mode. A `ROLLBACK` still gets the HTTP error, after which the driver opens a new stream.
- **Open:** the driver also drops its baton after a network error or a proxy's error, which no server sees, and after a refused token or body, whose baton the server has not read. Its next request equals one outside a transaction.
- **Test:** `client_patterns::serverless_driver_keeps_its_baton_until_it_rolls_back`.
- **Cost:** other clients' requests of the same form get the error in the same way.

## Two finds of a model-run check of the fix

- **A connection with no transaction failed for ever** once a stream with settings had expired (`serverless_connection_stays_expired.py`), since the driver sends no `ROLLBACK` there. A baton now records autocommit mode in a trailing byte, which `2c31e40` ignores. Such a baton gets the HTTP error, so one statement fails and the driver continues without its settings, as before the fix. Tests: `serverless_driver_drops_an_expired_baton_without_a_transaction` and `baton_of_a_stream_with_settings_records_autocommit_mode`.
- **`transaction()` replaced `OUTCOME_UNKNOWN` by the HTTP error of its `ROLLBACK`** (`serverless_rollback_hides_unknown_outcome.py`), so a commit looked as if it was not applied. The baton that comes with `OUTCOME_UNKNOWN` now has a suffix, with which that `ROLLBACK` gets no HTTP error. Other rollbacks keep the error, which may be the only report of lost settings. Test: `serverless_rollback_succeeds_after_an_unknown_outcome`.

## Lost settings, found by a model-run check of those corrections

A `REPLACE` got `OVERLOADED`, which ended its stream. Its retry ran without `foreign_keys = OFF`, and deleted child rows (`serverless_loses_settings_silently.py`). The HTTP error had gone to the driver's own `get_autocommit`, which hides errors. The `ROLLBACK` that succeeded without a baton lost settings too (`serverless_rollback_hides_unknown_outcome.py --setting`), and so did one that got a 429 or 503.

Now the only HTTP error from running a request with a baton is `STREAM_EXPIRED`, for a request whose error the driver throws. These are all the requests of version 1.4.1:

| Request | `STREAM_EXPIRED` | Other errors |
|---|---|---|
| Cursor, `batch`, `describe` or `sequence` in a transaction | Entry, same baton | Entry, same baton |
| The same outside a transaction | HTTP error | Entry, same baton |
| `ROLLBACK` in any of those forms | HTTP error | Entry, expired baton |
| `sequence` of `ROLLBACK` after `OUTCOME_UNKNOWN` | Success, expired baton | Success, expired baton |
| Lone `get_autocommit` | Entry, same baton | Entry, same baton |
| `close`, which ends the connection | HTTP error | HTTP error |

An expired baton names no stream and has the autocommit flag, so the next statement gets the HTTP error. `transactionAsync()` hides the error of its `ROLLBACK`, but has its own stream, which it then closes.

- **Tests:** `serverless_autocommit_refresh_keeps_an_expired_baton`, `serverless_statement_reports_the_lost_stream_after_a_failed_rollback`, and `serverless_rollback_succeeds_after_an_unknown_outcome`, which had asserted the missing baton.
- **Cost:** one more statement fails after such a `ROLLBACK`, even if the stream had no settings.
- **Open:** a network error, or a refused token or body, of that `get_autocommit` still loses settings silently. For a pipeline, the driver reports `STREAM_EXPIRED` only as "HTTP error! status: 400".

## A lost response to `COMMIT`, found by a model-run check of the clients

Behind nginx, the server that forwarded a `COMMIT` was killed. The driver dropped its baton after the 502, and `transaction()` threw the "no transaction is active" of its `ROLLBACK` in place of the 502, although the transaction had committed (`serverless_rollback_hides_lost_commit_response.py`).

A `sequence` of one `ROLLBACK` with `get_autocommit` and no baton now fails with `OUTCOME_UNKNOWN`, unless the token is refused or the tenant is missing. Any other error would hide the outcome in the same way. In `b79561e` it succeeded, which confirmed a rollback even after a `COMMIT`, or an autocommitted statement, whose response was lost.

- **Test:** `serverless_rollback_without_a_baton_reports_an_unknown_outcome`.
- **Cost:** `exec("ROLLBACK")` as a connection's first request gets that code, where SQLite returns `SQLITE_ERROR`.
- **Open:** a model-run check of that fix queued a `SELECT` behind the lost `COMMIT`. It gives the driver a new baton, so the `ROLLBACK` fails with `SQLITE_ERROR`, and a retry would apply the transaction twice (`queued_read_hides_lost_commit_response.py`, an expected failure). No fix was attempted. One option is `OUTCOME_UNKNOWN` also for a baton whose stream never had a transaction.
