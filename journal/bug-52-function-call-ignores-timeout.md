# Bug 52: one function call ignored the statement timeout

- **Found by:** model-run checks of the SQL layer and under stress.
- **Cases:** `tests/cases/sql/function_call_ignores_statement_timeout.py` and
  `tests/cases/stress/statement_timeout_does_not_stop_function_call.py`, whose calls now end before the timeout;
  `tests/cases/sql/stuck_function_keeps_write_lock_after_commit.py` and
  `tests/cases/sql/slow_function_reaches_statement_timeout.py`, which reach it. The last with `--full-text` is still open.
- **Symptom:** `instr` on two large values kept the write lock for hours.
- **Cause:** SQLite calls back only in loops of its virtual machine, never inside a function, a long
  expression or most of a compilation.
- **Fix:** `instr`, `replace` and `unhex` are replaced by linear versions, and `trim` by an interruptible one;
  60,000 random calls agree with SQLite's. The allocator refuses from 1 s after the timeout, which stops
  compilations and long expressions. `LIKE` and `GLOB` are replaced by a matcher that checks the
  timeout and does not recurse. SQLite's interface cannot mark a function for the planner's use of an index, so the
  first call sets that flag in SQLite's own structure; a compile-time assertion ties this to the bundled version.
  `json_patch` splits a large patch, and calls SQLite's function for each part on a second connection.
- **Open:** other calls that neither allocate nor call back, such as FTS5's `snippet()`, which is quadratic in the
  matches of a row. No replacement was attempted. The next writer takes the write lock from such a call, which fails
  at its end. Until then it uses a core, and it keeps the lock if its request has already committed.
- **Tests:** `sandbox::string_functions`, `limits::statement_without_a_loop_is_interrupted`, and
  `statement_that_resists_its_timeout_loses_the_write_lock_and_its_transaction` in pagefill-sqlite's
  `dependency`.
- **Cost:** each upgrade of SQLite needs a comparison of two structures. `json_patch` copies its arguments. A read that the allocator stops rolls back its transaction.
