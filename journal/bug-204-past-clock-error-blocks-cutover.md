# Bug 204: a past clock error makes `import --follow` ignore valid cutovers (open)

- **Found by:** a model-run check of recent fixes. No release has it.
- **Case:** `tests/cases/migrate/past_clock_error_blocks_cutover.py`, an expected failure.
- **Symptom:** the replica's store ran an hour behind for Litestream's first files. The follower prints `Following`, and
  then ignores each cutover with a warning, also after a restart. The source stays read-only, and nothing is lost.
- **Cause:** `estimate_source_time_ms`, from bug 22's fix, takes the maximum over files of the whole replica, so one old
  file decides.
- **Not tried:** using only recent files. The estimate stays, because without it an undone cutover can lose commits.
