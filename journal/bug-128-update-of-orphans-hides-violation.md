# Bug 128: an UPDATE of the children after a parent's rebuild commits a violation

- **Found by:** a model-run check of the changes to SQL and its clients.
- **Cases:** `tests/cases/sql/update_of_orphans_hides_violation.py`, an expected failure.
- **Symptom:** This is bug 41 by another path.
- **Cause:** Within one statement, an uncounted orphan cancels a new violation, and only the recreated table is checked at the commit.
- **Fix:** open, and not attempted. Proposed: Check the children of a dropped table after a direct write to them.
