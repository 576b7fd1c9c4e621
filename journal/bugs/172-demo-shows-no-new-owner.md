# Bug 172: the demo's NEW OWNER column was blank

- **Found by:** a model-run check of the operator's tools.
- **Symptom:** all four rows of a run had no owner, and reported every page as missing.
- **Cause:** the demo read the status once, right after a read that needs no owner.
- **Fix:** it waits for a status with another owner. The latency is taken before that.
- **Tests:** `dev::demo_passes_its_checks_and_removes_its_files`.
- **Cost:** none.
