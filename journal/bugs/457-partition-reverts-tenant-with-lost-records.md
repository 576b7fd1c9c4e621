# Bug 457: a reported loss of records became a silent revert in a partition

- **Status:** fixed for the members of the group. Open for other servers.
- **Found by:** a model-run check of the fixes to retention and revocation.
- **Cases:** `tests/cases/backup/partition_reverts_tenant_with_lost_records.py`.
- **Symptom:** all three servers had failed SQL with the gap. The witness was then cut off, took over, and served 2 of 5 rows.
- **Cause:** the proof was only on the disks of the other two, and a takeover does not wait for a server that does not answer.
- **Fix:** a server that finds a gap in an open or a takeover stores the proof in its `log-ends`, and sends it to the group in the new message `RecordLogEnd` before it reports the error. Each member stores it too. Servers of `0059abb1` do not.
- **Cost:** two messages, awaited for at most 1 s, for each open or takeover that finds a gap.
- **Open:** a server outside the group, or a member that missed the message, still takes over if it reaches no server with the proof. The fix is an object in the bucket that every takeover reads, which is a new format and was not attempted. `--outsider` is the expected failure.
