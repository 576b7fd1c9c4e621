# Bug 51: pipelines with `sql_id` blocked every worker thread

- **Found by:** model-run checks of SQL and of overload.
- **Cases:** `tests/cases/overload/stored_sql_references_block_worker_threads.py`,
  `tests/cases/overload/classification_blocks_async_workers.py`.
- **Symptom:** a few read-only requests of 4 to 9 MB stopped a server for an hour, `/health` included.
- **Cause:** routing lexed a stored text again for each reference, on an async worker and before any limit.
- **Fix:** `workload.rs` is the only place where a server parses or classifies a pipeline. It counts the SQL
  with its references expanded, those to earlier requests' texts included, refuses more than 256 MiB, and runs
  anything over 256 KiB on a blocking thread. Caching each text's class would not have bounded execution,
  which lexes it too.
- **Tests:** `workload::tests`.
- **Cost:** one more pass over a request's list of statements. A larger batch must be split.
