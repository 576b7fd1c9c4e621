# Bug 369: `replicated` groups never return to a recovered zone

- **Status:** fixed.
- **Found by:** a model-run check of clients' histories.
- **Case:** `tests/cases/replication/replicated_groups_never_return_to_zone.py`.
- **Symptom:** 90 s after a zone's return, half of the `replicated` groups still spanned two zones.
- **Cause:** the check of the store restarts the search for peers, and has expired by the next search.
- **Fix:** the search is due again as soon as the check ends.
- **Test:** `replicated_group_spreads_to_a_new_zone` in `crates/pagefill-cluster/tests/cluster/zones.rs`.
