# Bug 375: a download delayed other tenants' misses and commits

- **Status:** fixed.
- **Found by:** a model-run check of missing pages.
- **Case:** `tests/cases/overload/download_delays_misses_of_other_tenants.py`.
- **Symptom:** at 1 Gbit/s, another tenant's misses and commits took 500 ms instead of 60 for the whole download.
- **Cause:** its reads used the bulk lane, which has no window. Uploads, forks and restores in place did too.
- **Fix:** a server's store client schedules `Priority::Bulk` as `Priority::Maintenance`. Commands keep the bulk lane.
- **Test:** `bulk_reads_on_a_shared_link_do_not_delay_misses` in `crates/pagefill-store/tests/scheduling/fill.rs`.
- **Cost:** transfers are slower. An upload has one segment of 16 MiB in flight, so a faster link does not speed it up.

Another tenant's latency in ms, as median / p99, at 1 Gbit/s, beside two transfers of 600 MB. Each column is one run on a loaded machine, with one client for misses and one for commits, and 50 to 430 samples.

| Beside | Miss, `d613e2b9` | Miss, fixed | Commit, `d613e2b9` | Commit, fixed | Seconds for each, before and after |
|---|---|---|---|---|---|
| Nothing | 54 / 81 | 49 / 77 | 60 / 85 | 59 / 84 | |
| Download | 76 / 525 | 57 / 91 | 69 / 519 | 68 / 105 | 5.8, 6.5 |
| Upload | 49 / 79 | 52 / 84 | 80 / 133 | 64 / 90 | 7.2, 11.2 |
