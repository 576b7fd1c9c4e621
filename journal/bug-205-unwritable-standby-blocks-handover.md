# Bug 205: a standby that cannot write keeps the tenant on an owner that cannot either (open)

- **Found by:** a model-run check of recent fixes.
- **Case:** `tests/cases/groups/unwritable_standby_blocks_handover.py`, an expected failure.
- **Symptom:** the PUTs of the owner and the standby stall or get 403. At either level no write commits for over 40 s,
  although the witness and a fourth server are healthy. Nothing is lost.
- **Cause:** `find_successor` returns the first peer that accepts tenants, which needs only reads. Its test write fails,
  and each retry selects it again.
- **Not tried:** going on to the next candidate, in `pass_on` and in `wait_until_writable`.
