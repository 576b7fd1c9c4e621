# Bug 393: Ruby's threads froze their process and lost transactions

- **Status:** fixed.
- **Found by:** a model-run check of the C library against SQLite's API.
- **Symptom:** of two overlapping write transactions, one waited on the server with the interpreter's lock, and the other expired after 5 s.
- **Cause:** Ruby's driver releases that lock only in its busy handler, which the library never called.
- **Fix:** while a transaction's first write waits and another connection of the process may have a write lock, the library calls the busy handler every 2 ms, outside its runtime. The server alone ends the wait. A progress handler is called every 20 ms, and can interrupt.
- **Test:** `tests/cases/clients/ruby_threads_lose_transactions.py`.
