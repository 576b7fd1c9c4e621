# Bug 432: a drained server joins new groups, and retiring it loses acknowledged rows

- **Found by:** a model-run check of the operator's tools.
- **Case:** `tests/cases/replication/drained_server_joins_replicated_group.py`.
- **Symptom:** for about 5 s after `drain`, tenants that opened chose the drained servers as peers. When those were retired and the owner lost its disk, 1 to 5 rows were lost in 4 of 7 runs.
- **Cause:** a takeover chooses its group from the last pings, and a server pinged a draining one only if it owned a group with it. The drained server synced and acknowledged the new entries.
- **Fix:** every server pings the draining one, and waits for its own seals in flight, before it answers. A server that misses that, or starts later, can still choose it. So a drained server no longer writes its log, and such a group's commits wait for the bucket.
