# Bug 264: records that are copied between two live clusters join them

- **Found by:** a model-run check of suspects from earlier journal entries.
- **Cases:** `tests/cases/backup/copied_node_records_join_clusters.py`, an expected failure.

## Symptom

Another tool copies a bucket, a server with the same key starts on the copy, and its record in `nodes/` is copied back. A `DELETE` that is sent to that server 12 s later removes the original's rows, in both of two runs. Without the copy back, it does not.

## Cause

A server [accepts a peer](bucket-identity.md) whose record is in its own bucket.

## Still open

No fix was tried. docs/guarantees.md has excluded this since before `2c31e40`, and `pagefill copy` does not copy `nodes/`. Any proof that is stored in the bucket is defeated by a tool that copies it in both directions. The bucket's name and endpoint are no proof, for the reasons in that entry.
