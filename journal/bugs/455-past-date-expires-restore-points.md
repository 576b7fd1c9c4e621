# Bug 455: a restore in place or `undelete` under a past `Date` deleted retained history

- **Status:** fixed, except on a server that starts under the wrong `Date`.
- **Found by:** a model-run check of the fixes to retention and revocation.
- **Cases:** `tests/cases/backup/past_date_expires_restore_points.py`.
- **Symptom:** with `Date` 25 hours behind during the call, the next collection deleted states that were seconds old.
- **Cause:** a state's retention starts at the date of the next one. The store's clock alone dated a restore, and `undelete` corrected the last state's date down to it.
- **Fix:** `Store::get_event_time_ms` dates commits and restores. It disregards a step back of over 60 s from a time that the host's clock had reached too. A restore is never dated before the state that it replaces, and `undelete` corrects only a date that is ahead of both clocks.
- **Cost:** none while the clocks agree. The host's clock is read only after such a step.
- **Open:** a server that has seen only the wrong `Date` cannot tell it from a fast clock of its own, which must not date anything, as `--timestamp` would then select an older state. Its change gets the previous state's date, so that state expires early by its age. A second date in each restore point, and so a new format, would fix that. `--commit --restart` is the expected failure.
