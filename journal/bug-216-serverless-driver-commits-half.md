# Bug 216: `@tursodatabase/serverless` commits the rest of a transaction after a failed request

- **Status:** narrowed. It is open for errors that do not come from running the request.
- **Found by:** a model-run check of the clients.
- **Case:** `tests/cases/clients/serverless_driver_commits_half.py`, also with `--idle`. With `--transport` it is an expected failure.
- **Symptom:** of a debit and a credit in `Promise.all`, the first failed with `STREAM_EXPIRED` and the second committed.
- **Cause:** version 1.4.1 drops its baton after any HTTP error, so its next statement autocommits on a new stream.
- **Fix:** its requests that have a baton get their error in a 200 response, with the same baton. The server recognizes them by their trailing check for autocommit mode. A `ROLLBACK` still gets the HTTP error, after which the driver opens a new stream.
- **Open:** the driver also drops its baton after a network error or a proxy's error, which no server sees, and after a refused token or body, whose baton the server has not read. Its next request equals one outside a transaction.
- **Test:** `client_patterns::serverless_driver_keeps_its_baton_until_it_rolls_back`.
- **Cost:** other clients' requests of the same form get the error in the same way. A connection of that driver whose pragmas have expired fails until it sends `ROLLBACK` or reconnects.
