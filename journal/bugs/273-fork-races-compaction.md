# Bug 273: `fork` of a tenant under steady writes failed with "object does not exist"

- **Found by:** a model-run check of operations.
- **Case:** `tests/cases/backup/fork_races_compaction.py`. It is a race, and can pass without the fix.
- **Symptom:** with 15 commits a second and 250 ms more for each store request of `fork`, 3 of 8 forks failed.
- **Cause:** a fork pins the floor's layers after it has copied the log's tail. A compaction meanwhile releases one of them.
  Each of the five attempts resolved the latest state again, and so had the same race.
- **Fix:** after such a failure, an attempt pins the source's floor in the compare-and-swap that reads it, and forks that state.
  The floor must have passed the first attempt's latest txid, so it includes every write acknowledged before the command, and
  needs no log record. Otherwise the next attempt begins with the latest state, as before.
- **Rejected:** pinning before the upload. That only shortens the race, as the read of the tail still precedes the pin.
- **Replaced:** forking the first attempt's txid from a stored restore point. It failed if the retention was shorter than the fork took.
- **Test:** storage's `restore_points::fork_succeeds_although_compactions_keep_releasing_the_layers_of_the_head`, also without retention.
- **Cost:** such a fork takes two more round trips for its pin. A lost layer is reported after ten plans, not five.
