# Bug 112: A busy writer starved the cutover

- **Found by:** a model-run check of the operator's tools.
- **Cases:** `tests/cases/migration/busy_writer_starves_cutover.py`.
- **Symptom:** with transactions back to back, the cutover failed after 30 s with `database is locked`.
- **Cause:** SQLite's busy handler tries once in 100 ms, and the lock is free for microseconds.
- **Fix:** the fence's connection retries after the shortest possible sleep. SQLite has no queue for the lock,
  so this remains a race, with about a thousand times more attempts.
- **Tests:** `migration::cutover_gets_the_lock_from_a_writer_that_never_pauses`.
- **Cost:** part of a core while the cutover waits.
