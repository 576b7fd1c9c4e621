# 41. `DROP TABLE` hid a deferred violation

- **Found by:** a model-run check of earlier leads.
- **Cases:** `tests/cases/sql/drop_table_hides_deferred_violation.py`,
  `tests/cases/sql/drop_table_check_fails_valid_commit.py` (also `--hidden`), `tests/cases/sql/noop_drop_table_fails_commit.py`
- **Symptom:** a transaction that rebuilt a parent table committed a child row without a parent. Conversely, one that
  dropped a child table with a pending violation could not commit.
- **Cause:** `DROP TABLE` runs with foreign keys off, so its orphans are not counted, but SQLite subtracts them when
  their parent returns.
- **Fix:** `foreign_keys.rs` runs `foreign_key_check` before such a transaction commits; bug 128 has the rule for which
  keys. A table without children is dropped with foreign keys on while a violation is pending. Checking after every drop was
  rejected, because the manual lets `DROP TABLE` leave orphans. The first
  version failed valid commits: it checked after drops that can orphan nothing, and passed on a `foreign key mismatch`.
- **Tests:** `dropped_table_does_not_hide_a_deferred_violation` and `dropped_table_does_not_fail_a_valid_commit` in
  `crates/pagefill-sql/tests/session/foreign_keys.rs`.
- **Cost:** that scan, and a transaction that needs it fails for an older orphan too.
