# Bug 135: a valid COMMIT fails after a parent and then its child are dropped

- **Found by:** a model-run check of the changes to SQL and its clients.
- **Cases:** `tests/cases/sql/dropping_parent_then_child_fails_commit.py`, an expected failure.
- **Symptom:** It needs a deferred violation that is pending at the drops.
- **Cause:** The parent's drop leaves orphans uncounted, and the child's drop subtracts them, so SQLite's count ends below zero.
- **Fix:** open, and not attempted. Proposed: Correct the count, or check the keys instead of trusting it.
