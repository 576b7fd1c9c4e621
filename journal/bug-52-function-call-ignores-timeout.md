# Bug 52: one function call ignored the statement timeout

- **Found by:** model-run checks of the SQL layer and under stress.
- **Cases:** `tests/cases/sql/function_call_ignores_statement_timeout.py`,
  `tests/cases/stress/statement_timeout_does_not_stop_function_call.py`. Still open:
  `tests/cases/sql/stuck_function_keeps_write_lock_after_commit.py`.
- **Symptom:** `instr` on two large values kept the write lock for hours.
- **Cause:** SQLite calls back only in loops of its virtual machine, never inside a function, a long
  expression or most of a compilation.
- **Fix:** `instr`, `replace` and `unhex` are replaced by linear versions, and `trim` by an interruptible one;
  60,000 random calls agree with SQLite's. The allocator refuses from 1 s after the timeout, which stops
  compilations and long expressions. Replacing LIKE would lose its use of indexes, so its pattern is limited
  to 2,000 bytes; the worst call then took 34 s on a busy machine. What neither allocates nor calls back, such
  as `json_patch` of huge objects or many such LIKE calls in one row, cannot be stopped. The next writer takes
  the write lock from it, and it fails at its end. Until then it uses a core, and it keeps the lock if its
  request has already committed.
- **Tests:** `sandbox::string_functions`, `limits::statement_without_a_loop_is_interrupted`, and
  `statement_that_resists_its_timeout_loses_the_write_lock_and_its_transaction` in pagefill-sqlite's
  `dependency`.
- **Cost:** longer patterns fail. A read that the allocator stops rolls back its transaction.
