# Bug 240: `usage` counted each MiB of a cursor or dump as a request

- **Found by:** a model-run check of the operator's tools.
- **Case:** `tests/cases/sql/usage_counts_cursor_chunks.py`.
- **Symptom:** one cursor over 10 MB counted as 14 requests, and one dump as 20. A dump added nothing to `ROWS_READ`.
- **Cause:** the front end fetches a spooled result in internal pipelines of 1 MiB, and each was counted. A dump reads
  its rows outside the path that counts those of statements.
- **Fix:** a pipeline that only reads the spool counts only if it fails. A dump counts the table rows that it writes.
- **Test:** `cursor_or_dump_of_several_chunks_counts_as_one_request_with_its_rows` in `crates/pagefill-cluster/tests/usage.rs`.
- **Cost:** none. Counts that are already stored stay as they are.
