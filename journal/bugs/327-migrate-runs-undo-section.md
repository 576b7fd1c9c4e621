# Bug 327: `migrate` ran undo sections

- **Status:** fixed.
- **Found by:** a model-run check of the command-line tools.
- **Symptom:** after `-- +micrate Down` or `-- Rollback migration`, both sections ran. A line `- Undo` inside a string was refused.
- **Cause:** each line was compared with a few exact phrases.
- **Fix:** only comments between statements are examined. One is refused if it has a word such as `down` or `undo`, and is short, starts with that word or with `to` and that word, ends with a colon, or speaks of the migration or of running something. The description at the top of a file without sections is exempt. No rule can tell every heading from prose, and rewording an applied file changes its checksum, so `--no-undo-check` names files that should run whole.
- **Tests:** `tests/cases/sql/migrate_runs_unlisted_down_section.py`; `undo_section_is_found_by_any_heading_before_a_statement` in `crates/pagefill/src/migrate/files.rs`.
- **Cost:** a harmless comment such as `-- Round down` needs that flag.
