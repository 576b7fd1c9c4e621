# Bug 537: two short pauses of a router split a script

- **Status:** fixed, and in no release.
- **Found by:** a model-run check of the fixes of restarts.
- **Symptom:** a connected client got `SQLITE_INTERRUPT` for a script's later statements, although no read had waited 5 s.
- **Cause:** the timer of bug 387's fix looked at the lease only at its end, and took a second pause for the first.
- **Fix:** a renewal of the lease ends the timer. A write has one timer, however many requests wait.
- **Test:** `tests/cases/replication/two_short_router_pauses_split_script.py`.
