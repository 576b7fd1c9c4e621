# Bug 209: `copy` failed an intact tenant once a crashed epoch was 1,024 epochs old

- **Found by:** a model-run check of the operator's tools.
- **Case:** `tests/cases/backup/copy_fails_after_1024_epochs.py`.
- **Symptom:** every round named a record that had never existed as lost, and the tenant had no copy.
- **Cause:** the manifest's history has the seals of only 1,024 epochs. In an older one, `copy` went by the listing, and
  took the gap before a record that a killed owner had left after the seal for a loss.
- **Fix:** at such a gap, `copy` reads up to 64 preceding records. If one is a seal, the epoch has ended. An owner has
  at most 12 records in flight.
- **Tests:** `copy_faults::gap_after_the_seal_of_an_epoch_that_the_history_has_dropped_is_no_loss`, which also requires
  a failure for a lost commit or seal of that epoch.
- **Cost:** those reads, only at such a gap.
