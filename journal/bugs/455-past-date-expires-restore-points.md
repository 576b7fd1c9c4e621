# Bug 455: a restore in place or `undelete` under a past `Date` deleted retained history

- **Status:** the loss is fixed. A wrong date remains.
- **Found by:** a model-run check of the fixes to retention and revocation.
- **Cases:** `tests/cases/backup/past_date_expires_restore_points.py`.
- **Symptom:** with `Date` 25 hours behind during the call, the next collection deleted states that were seconds old.
- **Cause:** a state's retention starts at the date of the next one. The store's clock alone dated a restore, and `undelete` corrected the last state's date down to it.
- **Fix:** `Store::get_event_time_ms` dates commits and restores. It disregards a step back of over 60 s from a time that the host's clock had reached too. A restore is never dated before the state that it replaces, and `undelete` corrects only a date that is ahead of both clocks.
- **Cost:** none while the clocks agree. The host's clock is read only after such a step.

## A server that has seen no correct `Date`

- **Cause:** it cannot tell a past `Date` from a fast clock of its own, which must not date anything, as `--timestamp` would then select an older state. So its commit got a past date, and the replaced state expired once `Date` was correct (`--commit --restart`).
- **Fix:** beside each log record, a host that is over a minute ahead of its dates stores that lead in `cluster/clock-leads/`. A collection subtracts the largest lead within the retention from the later of its clocks. That delays nothing while the lead lasts. A lead whose time is ahead of both of the collector's clocks came from a fast host, and is deleted.
- **Tests:** `restore_points::commit_of_a_server_that_has_seen_only_wrong_dates_expires_nothing_early`, bounded by `fast_host_delays_no_expiry`. The first replaces the expected failure in `clock.rs`, which demanded that the host's clock date a commit although it had never agreed with the store.
- **Cost:** while the clocks agree, a read of the wall clock for each record, and one listing for each collection that has something to expire. Under a lead, one concurrent PUT a minute for each tenant that commits. After the correction, all expiry is late by the lead, for one retention.
- **Not fixed:** the commit keeps its past date, so `--timestamp` with a time before it includes it. `tests/cases/backup/past_date_selects_later_state.py` is the expected failure. The server has no way to tell which of its two clocks is right.
- **Tried:** refusing `--timestamp` from the earliest to the latest date that a stored lead allows. The case then got an error instead of the wrong state. But a fast host stores the same lead: with one server 90 s ahead and a correct `Date`, a restore that had been right was refused, and by reading every tenant's would be, for all the time in which that host commits. A `Date` 50 s behind stores no lead, and still gave the wrong state. It was removed.
- **Limit:** a collector of `0059abb1` ignores the leads, and `copy` omits them.

| Rejected | Why |
|---|---|
| A second date in each commit and restore point | A new version of both formats, unused until every server is upgraded |
| Dating a restore point by its compaction | The retention would restart for the commits of a cluster that was stopped |
| Raising `expiry_start_ms` | One fast host would stop all expiry |
