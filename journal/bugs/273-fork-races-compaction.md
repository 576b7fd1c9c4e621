# Bug 273: `fork` of a tenant under steady writes failed with "object does not exist"

- **Found by:** a model-run check of operations.
- **Case:** `tests/cases/backup/fork_races_compaction.py`. It is a race, and can pass without the fix.
- **Symptom:** with 15 commits a second and 250 ms more for each store request of `fork`, 3 of 8 forks failed.
- **Cause:** a fork pins the floor's layers after it has copied the log's tail. A compaction meanwhile releases one of them.
  Each of the five attempts resolved the latest state again, and so had the same race.
- **Fix:** after such a failure, an attempt also tries the txid that was the latest in the first attempt. That includes
  every write acknowledged before the command. Once the floor has passed it, it is reached from a stored restore point,
  whose layers no compaction releases. It is not tried if the source was deleted and created again. If it fails, the next
  attempt begins with the latest state, as before.
- **Rejected:** pinning before the upload. That only shortens the race, as the read of the tail still precedes the pin.
- **Limit:** by reading, the race remains if the retention is shorter than the fork takes, since that txid then expires.
- **Test:** storage's `restore_points::fork_succeeds_although_compactions_keep_releasing_the_layers_of_the_head`.
- **Cost:** such a fork replays the log from the previous restore point. A lost layer is reported after ten plans, not five.
