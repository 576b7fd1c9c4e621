# Bug 529: a purge left rows on a healthy witness

- **Status:** fixed. It was a gap in the fix of bug 440.
- **Found by:** a model-run check of the fixes for disks.
- **Symptom:** while the former owner's disk was stalled, the witness's write-ahead log kept the purged tenant's last commits until its hourly erasure.
- **Cause:** a witness may not erase entries until it knows that their epoch has ended, and it asked the former owner. The purge's timeout of 2 s also cancelled the erasure, as it did on a slow store.
- **Tried first:** only running the erasure in a task of its own. The case still failed, 3 of 3.
- **Fix:** that task, and the epoch comes from the manifest: a tombstone's last epoch, or else the first epoch of the name's present tenant. Only earlier epochs are released.
- **Why that loses nothing:** a tombstone follows the deletion's seal, and each creation or undeletion begins after the tombstone's epoch. So every released epoch is sealed, and no entry of a live tenant is in one. A stale manifest releases less. An undeletion reads only the bucket. `0059abb1` numbers epochs in the same way, and no message has changed. The release is the state machine's existing `EpochBegun`.
- **Tests:** `tests/cases/administration/purge_skips_healthy_witness.py`, and the cluster crate's `purge.rs`. Its first test fails without either half of the fix. The second crashes a recreated or undeleted tenant's group after a purge, and loses its 5 rows if the live epoch is released too.
- **Cost:** one GET on each server that holds entries of the name, instead of a call to the owner.
