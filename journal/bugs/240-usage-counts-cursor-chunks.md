# Bug 240: `usage` counted each MiB of a cursor or dump as a request

- **Found by:** a model-run check of the operator's tools.
- **Case:** `tests/cases/administration/usage_counts_cursor_chunks.py`.
- **Symptom:** one cursor over 10 MB counted as 14 requests, and one dump as 20. A dump added nothing to `ROWS_READ`.
- **Cause:** the front end fetches a spooled result in internal pipelines of 1 MiB, and each was counted. A dump reads
  its rows outside the path that counts those of statements.
- **Fix:** a pipeline that only reads the spool counts only if it fails. A dump counts the table rows that it writes.
- **Test:** `cursor_or_dump_of_several_chunks_counts_as_one_request_with_its_rows` in `crates/pagefill-cluster/tests/usage.rs`.
- **Cost:** none. Counts that are already stored stay as they are.

## Rows of a discarded run

- **Found by:** a model-run check of this fix.
- **Case:** `tests/cases/administration/usage_counts_cold_dump_twice.py`.
- **Symptom:** the rows of a large cursor or dump counted twice if the tenant had no owner.
- **Cause:** a follower ran the request and recorded its rows, and then left it to an owner.
- **Fix:** a follower's rows count only with its response, and those of a run that ends at a miss do not count.
- **Test:** `rows_count_once_if_the_tenant_has_no_owner`.
- **Cost:** a discarded run shows only in CPU time.
