# Bug 256: a restore in place failed with "object does not exist"

- **Found by:** a model-run check of operations, once. A later one found the cause by reading.
- **Case:** `tests/cases/backup/restore_in_place_races_compaction.py`. 59 of its 150 restores failed, and none in two runs
  with the fix. An earlier form also failed on `2c31e40`.
- **Symptom:** a restore in place beside `snapshot` failed with `UNAVAILABLE`, without an effect.
- **Cause:** a restore reuses the floor's layers, and a compaction can release them before they are staged. It planned
  again only once, but `compact` and `snapshot` can each publish two manifests.
- **A wrong guess:** that it needs a busy tenant. 90 restores under six writers all succeeded. Writes move the floor past
  the target, so that the retry uses a stored restore point.
- **Fix:** up to eight attempts. An object that is missing in two of them is lost, and ends the restore as before.
  `restore`, `fork`, `verify` and `copy` already had five.
- **Test:** `restore_in_place::restore_succeeds_although_two_compactions_release_its_layers`.
- **Cost:** each further attempt stops writes again, while it stages its layers.
