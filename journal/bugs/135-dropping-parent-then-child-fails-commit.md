# Bug 135: a valid COMMIT failed after a parent and then its child were dropped

- **Found by:** a model-run check of the changes to SQL and its clients.
- **Cases:** `tests/cases/sql/dropping_parent_then_child_fails_commit.py`.
- **Symptom:** it needed a deferred violation that was pending at the drops.
- **Cause:** the parent's drop left orphans uncounted, and the child's drop subtracted them, so SQLite's count ended below zero.
- **Fix:** once a drop has run with foreign keys off, later ones do too. The commit then checks the keys and clears the
  count, by the rule of bug 128.
- **Tests:** `foreign_keys::dropping_a_parent_and_then_its_child_with_a_pending_violation_commits`.
- **Cost:** that of bug 128.
