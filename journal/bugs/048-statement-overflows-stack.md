# Bug 48: one SELECT overflowed the stack of every server that it reached

- **Found by:** model-run checks of the SQL layer and under stress.
- **Cases:** `tests/cases/sql/like_pattern_aborts_every_server.py`,
  `tests/cases/overload/read_query_overflows_stack_of_every_server.py`.
- **Symptom:** a LIKE pattern or chained expressions aborted the owner, and the router's retries aborted 5 of
  6 servers.
- **Cause:** SQL ran on stacks of 2 MiB, SQLite's limits multiply (1,000 tables of depth 1,000), and the
  router counted no deaths.
- **Fix:** no stack size suffices, and a lower expression depth would make stored schemas unreadable. But
  SQLite allocates as it builds a deep structure, so its allocator now refuses once a thread has used 8 MiB of
  stack, and threads reserve 64 MiB for walks that do not allocate. In 14 nested shapes (expressions,
  functions, compounds, subqueries and generated columns) the peak was 8.03 MiB. LIKE does not allocate, and
  its replacement (bug 52) does not recurse. The router sends a request to no further server once two have
  ended in turn while they had it. A ping beside each retry keeps servers that failed together from counting.
  A server that only hangs does not count.
- **Tests:** `limits::statement_that_is_nested_too_deeply_fails_and_the_server_goes_on`,
  `routing::request_that_ends_its_server_ends_three_at_most` (bug 132 raised the limit).
- **Cost:** 64 MiB of address space for each thread of a command that can run SQL. Reserving it for all
  commands kept `copy` from starting under a data limit (`disaster_recovery::copy_runs_under_a_data_limit_of_1_gib`).
  A request that is caught in two failures in turn ends in
  `UNAVAILABLE`, or for a write `OUTCOME_UNKNOWN`.
