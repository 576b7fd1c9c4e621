# Bug 150: a closed tenant's log tail never expires

- **Found by:** a model-run check of retention.
- **Cases:** `tests/cases/leads/closed_tenant_keeps_expired_tail.py`, an expected failure.
- **Symptom:** with a retention of 1 hour, a state was restorable after 9 hours. The only server had been killed, and had lost its disk. After SIGTERM, or a read of the tenant, the state expired.
- **Cause:** a state expires with the stored point after it. Only an owner's compaction stores one, and `collect_closed_tenant` reads only the manifest.
- **Fix:** open, and not attempted. Proposed: the collection opens a closed tenant whose tail has commits.
