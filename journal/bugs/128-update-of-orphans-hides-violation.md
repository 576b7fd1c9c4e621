# Bug 128: an UPDATE of the children after a parent's rebuild committed a violation

- **Found by:** a model-run check of the changes to SQL and its clients.
- **Cases:** `tests/cases/sql/update_of_orphans_hides_violation.py`.
- **Symptom:** this is bug 41 by another path.
- **Cause:** within one statement, an uncounted orphan cancelled a new violation, and only the recreated table was checked at the commit.
- **Fix:** one rule in `foreign_keys.rs` replaces bug 41's list of cases. After a statement that ran with foreign keys
  off, the authorizer records what each write can change. SQLite's count decides the commit only if it is zero and no
  write can have repaired an uncounted orphan. Otherwise the commit checks the keys that those writes can have
  violated, and clears the count. The first version caused bugs 137 and 138.
- **Tests:** `foreign_keys::update_that_repairs_one_orphan_and_adds_another_fails_the_commit`, and
  `foreign_keys::random_transactions_commit_if_valid_and_add_no_violation`, of 4,000 transactions.
- **Cost:** a scan of each checked child table, in which an older orphan fails the commit too.
