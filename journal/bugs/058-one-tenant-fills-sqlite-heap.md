# Bug 58: one read-only tenant kept the shared SQLite heap full

- **Found by:** model-run checks of leads and under stress.
- **Cases:** `tests/cases/overload/read_only_streams_bypass_stream_limit.py`,
  `tests/cases/overload/statement_cache_holds_whole_sqlite_heap.py`.
- **Symptom:** other tenants got `SQLITE_NOMEM` on an idle server.
- **Cause:** the statement cache was bounded by the length of the SQL and not by its program. `EXPLAIN CREATE
  TEMP TABLE` marked its connection as modified, so a read kept a stream that no limit counted.
- **Fix:** a program over 128 KiB is not cached, and no connection returns to the pool while the heap is over
  half full. A read that leaves
  state after all is counted toward the 256 streams when it ends.
- **Tests:** `limits::finished_statements_do_not_hold_the_heap`,
  `routing::read_that_leaves_state_counts_toward_the_limit_on_streams`.
- **Cost:** a statement with a larger program is compiled at each run. Bug 136 added a limit for each tenant.
