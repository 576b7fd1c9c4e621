# Bug 453: `purge` returned while the standby still had the rows

- **Status:** fixed.
- **Found by:** a model-run check of the fixes to retention and revocation.
- **Cases:** `tests/cases/administration/purge_returns_before_standby_erases.py`.
- **Symptom:** the standby of a tenant that had been open kept its database file for 1 to 2 s after `purge` returned.
- **Cause:** a server answered `EraseFiles` at once if it had a replica open.
- **Fix:** that replica reads the manifest, and is closed before the answer if its tenant is deleted.
- **Cost:** one GET in a purge for each open replica of the name. A purge still waits at most 2 s for a server.
