# Bug 375: a download delayed other tenants' misses and commits

- **Status:** fixed.
- **Found by:** a model-run check of missing pages.
- **Case:** `tests/cases/overload/download_delays_misses_of_other_tenants.py`.
- **Symptom:** at 1 Gbit/s, another tenant's misses and commits took 500 ms instead of 60 for the whole download.
- **Cause:** its reads used the bulk lane, which has no window. Uploads, forks and restores in place did too.
- **Fix:** a server's store client schedules `Priority::Bulk` as `Priority::Maintenance`. Commands keep the bulk lane.
- **Test:** `bulk_reads_on_a_shared_link_do_not_delay_misses` in `crates/pagefill-store/tests/scheduling/fill.rs`.
