# Bug 224: a script that changes the schema blocks every read until it ends (open)

- **Found by:** a model-run check of the core.
- **Case:** `tests/cases/sql/script_blocks_all_reads.py`, an expected failure.
- **Symptom:** one request runs `ALTER TABLE` and then a write of about 25 s. Reads of other tables wait, and fail after
  15 s with `UNAVAILABLE`. As two requests, the statements delay no read. No answer is wrong.
- **Cause:** a request's first commit is visible at once, but is submitted only when the request ends, so that a failover
  keeps the request whole. Every read depends on the schema, and so waits for a txid that is not submitted.
- **Not tried:** giving read-only requests the snapshot at the last submitted txid.
