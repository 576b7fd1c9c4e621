# Bug 529: a purge leaves rows on a healthy witness

- **Status:** open. It is a gap in the fix of bug 440.
- **Found by:** a model-run check of the fixes for disks.
- **Symptom:** while the former owner's disk is stalled, the witness's write-ahead log keeps the purged tenant's last commits until its hourly erasure.
- **Cause:** by reading, a witness learns that its epoch has ended from `request_successor`, which asks the former owner. Until then it may not erase the entries, and afterwards nothing requests an erasure.
- **Tried:** running the erasure in a task of its own, in case the purge's timeout had cancelled it. The case still failed, 3 of 3.
- **Possible fix:** read the current epoch from the bucket instead, as `request_successor` does for a tenant that is not found. That releases log entries, so it needs a check against a live tenant of the same name.
- **Test:** `tests/cases/administration/purge_skips_healthy_witness.py`, an expected failure.
