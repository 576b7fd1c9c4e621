# Bug 232: `copy` stored a corrupt reply for `cluster/version` or `cluster/keys`

- **Found by:** a model-run check of disaster recovery.
- **Symptom:** one inverted bit in the source's reply reached the copy, until the next round. A server on that copy
  exited with "object cluster/version is malformed".
- **Cause:** both records are JSON without a checksum, and were copied from one read.
- **Fix:** a changed record is written only if a second read agrees, with up to 4 attempts. The format is unchanged, so
  damage to the source's stored object is still copied.
- **Tests:** `disaster_recovery::corrupt_reply_does_not_reach_the_cluster_records_of_a_copy`.
- **Cost:** one more read when a record has changed.
