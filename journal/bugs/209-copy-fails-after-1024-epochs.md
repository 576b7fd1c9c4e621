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

## The lost end of such an epoch

- **Found by:** a model-run check of this fix.
- **Symptom:** the source had lost the last commit and the seal of a dropped epoch. `copy` exited with 0, and never
  copied that restore point.
- **Cause:** it accepted the first record of the next epoch without looking for a seal.
- **Fix:** `check_log_gap` requires the seal at every end of a dropped epoch.
- **Tests:** the same test, and `tests/cases/backup/copy_misses_lost_seal.py`.
- **Cost:** usually 1 to 3 sequential reads for each dropped epoch that a round copies.
