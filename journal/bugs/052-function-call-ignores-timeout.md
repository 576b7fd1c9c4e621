# Bug 52: one function call ignored the statement timeout

- **Status:** fixed.
- **Found by:** model-run checks of the SQL layer and under stress.
- **Cases:** `tests/cases/sql/function_call_ignores_statement_timeout.py` and
  `tests/cases/sql/statement_timeout_does_not_stop_function_call.py`, whose calls now end before the timeout;
  `tests/cases/sql/stuck_function_keeps_write_lock_after_commit.py` and
  `tests/cases/sql/slow_function_reaches_statement_timeout.py`, which reach it.
  `tests/cases/sql/stuck_function_delays_other_requests.py` and `tests/cases/sql/json_path_escapes_outlast_timeout.py`
  have the FTS4 and JSON calls.
- **Symptom:** `instr` on two large values kept the write lock for hours.
- **Cause:** SQLite calls back only in loops of its virtual machine, never inside a function, a long
  expression or most of a compilation.
- **Fix:** `instr`, `replace` and `unhex` are replaced by linear versions, and `trim` by an interruptible one;
  60,000 random calls agree with SQLite's. The allocator refuses from 1 s after the timeout, which stops
  compilations and long expressions. `LIKE` and `GLOB` are replaced by a matcher that checks the
  timeout and does not recurse. SQLite's interface cannot mark a function for the planner's use of an index, so the
  first call sets that flag in SQLite's own structure; a compile-time assertion ties this to the bundled version.
  `json_patch` splits a large patch, and calls SQLite's function for each part on a second connection.
  FTS5's own `snippet`, `highlight` and `bm25` run with a copy of its method table, whose `xInst` checks the timeout.
  Finding them reads two of its structures, under the same kind of assertion.
- **Other calls:** a statement that is still running 1 s after its timeout loses the write lock, to the next writer or
  to a check every 0.5 s, and fails at its end. If its request has committed, those changes are submitted then, with a
  receipt that has no response, and its later writes are refused. Before, they waited for the call, and so did
  every write and every read of them.
- **JSON paths:** `json_extract` and `json_remove` took over 25 s with 999 paths into 4 million elements.
- **Tried and failed:** `1c0ea84` refused a call of over 32 paths if paths times argument bytes exceeded 2^30, by a check
  inserted into SQLite's built-in definitions. A call at that limit still took 12 s in the dev profile. A model-run check
  of the fix then showed that one path is not linear in the document. A quoted label with n JSON5 line continuations,
  in an object of n keys, took 0.24, 0.75 and 2.6 s for n = 10,000, 20,000 and 40,000, and over 30 s for 200,000.
  `->>` and `json_type`, which had no check, are as slow. The limit was removed: it bounded nothing, its `unsafe` code
  depended on SQLite's build flags, and it could refuse calls and rows that `2c31e40` accepts.
  Lowering `SQLITE_LIMIT_FUNCTION_ARG` was rejected: it applies to every function, and to the parsing of stored schemas.
- **Full text:** FTS3's and FTS4's `snippet` and `matchinfo` used a core, and answered late. With a timeout of 1 s on a
  busy machine, they took 20 s and over 25 s (200 phrases, 500,000 matches). `offsets` and `bm25` ended within 3 s, as
  they allocate. The loops of the first two call nothing that can be replaced. A limit on phrases does not bound them: on
  2 million matches, `matchinfo` took 31 s with 64 phrases, and 12 s with one phrase and 1,000 format characters.
  A limit on the work was designed, and not built. It needs the row's position lists, from four more private structures,
  and a replacement of the FTS3 module in each connection, as that module is constant and selects the function.
- **Fix of both:** SQLite includes a header of the builder's choice, `SQLITE_CUSTOM_INCLUDE`. The macros of
  `crates/pagefill-amalgamation/include/pagefill_interrupts.h` wrap the calls in those loops, and ask the progress handler after
  about a millisecond of work. That needs no limit and no copy of SQLite's source. If a release renames a wrapped
  function, `fts4_and_json_functions_stop_at_the_timeout` fails.
- **Tests:** `sandbox::string_functions`, `limits::statement_without_a_loop_is_interrupted`,
  `limits::slow_function_is_interrupted_and_the_commits_of_its_request_stand`, and
  `statement_that_resists_its_timeout_loses_the_write_lock_and_its_transaction` in pagefill-sqlite's
  `dependency`.
- **Cost:** each upgrade of SQLite needs a comparison of four structures. A retry of a request that
  lost the lock after a commit gets `OUTCOME_UNKNOWN`. `json_patch` copies its arguments. A read that the allocator stops rolls back its transaction.
