# Bug 477: a rack's pause stopped a `replicated` tenant while the store's GETs failed

- **Status:** fixed. No release had it.
- **Found by:** a model-run check of failovers.
- **Case:** `tests/cases/object_store/rack_pause_in_read_outage_stops_tenant.py`.
- **Symptom:** after a pause of 0.6 s, writes waited until the store returned.
- **Cause:** since `b2bb88ee`, a takeover after a rack's loss [skipped its test of the store](../takeover-round-trips.md) if any write had just succeeded. A seal needs reads too. A server that had been silent for seconds also counted toward a new loss of its rack.
- **Fix:** the successor must have its majority lease, which takes a GET in the last 400 ms, and both servers must have become silent within that time.
- **Cost:** a successor whose majority lease has lapsed tests the store first.
- **Expected failure,** for a rack that stalls as an outage of writes begins: `expected_failure_of_bug_477_rack_stall_at_the_start_of_an_outage_stops_writes`.
