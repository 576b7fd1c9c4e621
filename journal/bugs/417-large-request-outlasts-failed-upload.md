# Bug 417: in a store outage, a large request stops its `replicated` tenant

- **Status:** open. No fix has been tried.
- **Found by:** a model-run check of the core.
- **Case:** `tests/cases/object_store/spilled_commit_outlasts_failed_upload.py`.
- **Cause:** if a statement follows a spilled commit, its upload comes after the commit, and a failure is ignored. The entry can then never become durable without the store, and blocks later ones. So does an entry of several commits that exceeds 128 MiB.
