# Bug 456: a purge cancelled a running fork of the live tenant

- **Status:** fixed. A regression of bug 437.
- **Found by:** a model-run check of the fixes to retention and revocation.
- **Cases:** `tests/cases/administration/purge_cancels_fork_of_live_tenant.py`.
- **Symptom:** a fork of an undeleted tenant failed with `UNAVAILABLE` when an earlier tenant of the name was purged.
- **Cause:** every layer from before the live tenant's first epoch counted as purged, although an undeleted tenant uses such layers.
- **Fix:** a layer that the manifest retains does not count as purged.
