# Bug 206: a superseded import exited with 0, and the tenant had none of its rows

- **Found by:** a model-run check of the operator's tools.
- **Case:** `tests/cases/migration/superseded_import_reports_success.py`.
- **Symptom:** the store delayed an import's activation until a second import of that name, from another file, had
  taken over and finished. Both reported success.
- **Cause:** after its compare-and-swap had failed, the first import took any active manifest with its first epoch for a
  lost reply. A takeover keeps that epoch. The cancellation after a signal made the same comparison.
- **Fix:** both compare the nonce of the first epoch, which is in the manifest's state or, later, in its history.
- **Tests:** `import::import_does_not_take_the_activation_of_its_successor_for_its_own`.
- **Cost:** if the tenant passes 1,024 epochs before the import reads it, the outcome is reported as unknown.
