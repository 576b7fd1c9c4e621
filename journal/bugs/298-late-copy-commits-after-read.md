# Bug 298: a late copy committed after the read that settled it

- **Status:** fixed.
- **Found by:** a model-run check of suspected bugs.
- **Symptom:** after `OUTCOME_UNKNOWN` and a read, a delayed `DROP TABLE` deleted an acknowledged row. A delayed cursor, or a request with an application's key, was applied beside its retry.
- **Cause:** those three kinds of copy had no deadline.
- **Fix:** each has [one](../write-deadlines.md). A schema change's is renewed, a cursor has a timed key on `v3/keyed/cursor`, and the proxy adds `Pagefill-Deadline` to an application's key.
- **Test:** `tests/cases/clients/late_copy_commits_after_settling_read.py`, in three variants.
- **Cost:** an unknown outcome under an application's key is reported 2 s after the proxy's timeout. A server of `0059abb1` that receives the request ignores `Pagefill-Deadline`, and refuses a cursor that can commit.
