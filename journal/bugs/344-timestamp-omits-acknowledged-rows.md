# Bug 344: `--timestamp` omitted rows that were acknowledged before it

- **Status:** fixed.
- **Found by:** a model-run check of the known bugs.
- **Symptom:** a fork of a `replicated` tenant under steady writes lacked up to 250 ms of rows.
- **Cause:** shipping merged the entries of each 250 ms into one commit, with the time of the last.
- **Fix:** entries stay separate commits, unless over 16 of one interval are less than 4 ms apart on average. A time inside an interval that was merged, also by an earlier release, is refused with the nearest txids. A multiple of 250 ms is always exact, so an age of a minute or more is rounded down to one.
- **Tests:** `restore_points::time_among_merged_entries_is_refused_unless_it_is_exact`, and `tests/cases/backup/restore_by_timestamp_error.py`: of 24 forks among 668 rows, none lacks a row or has a later one.
- **Cost:** up to 250 commits a second, the bucket gets each version of a page, as at the `bucket` level. In one run each, 600 inserts at about 110 a second and their compaction uploaded 804 kB, against 181 kB with `0059abb1`. A tail is still compacted at 2,048 pages.
- **Rejected:** never merging, which would store every page version of 4,000 commits a second. Including the whole interval would restore the mistake that the user wants to precede.
