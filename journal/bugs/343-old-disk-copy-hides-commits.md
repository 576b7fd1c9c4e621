# Bug 343: an old copy of one disk hid acknowledged commits

- **Status:** fixed. Two old copies are an assumption.
- **Found by:** a model-run check of the known bugs.
- **Symptom:** all three members crashed. Two returned on empty disks, and one on a copy that was 0.3 s old. The tenant opened with 2 of 12 rows.
- **Cause:** one log ended the epoch once the other members had answered without theirs. A log's mark in the bucket is up to 2 s old, and any age in a store outage.
- **Fix:** one restarted log decides only after `accept-data-loss`, which loses nothing if that log is intact. A running member and two logs decide as before.
- **Tests:** `recovery::old_copy_of_one_log_does_not_decide_after_the_loss_of_the_others`, and `tests/cases/replication/old_disk_copy_hides_acknowledged_commits.py`. The model no longer allows that loss, requires that `accept-data-loss` keeps an intact log's commits, and has the planted bug `OneLogDecides`. The simulation gives one host old logs without any condition, which takes back `d396c9d9` for it.
- **Cost:** after the loss of two disks and a restart of the third server before the group is replaced, the tenant is unavailable until an operator acts. The tests that expected it to open by itself now run that command, and still require every row.

| Rejected | Why |
|---|---|
| A mark before each acknowledgement | That is the `bucket` level |
| A mark that declares an idle log final | The next commit would wait for the store, also in an outage |
| Comparing inode numbers or change times | A snapshot of a block device keeps them |

Two copies that are later than their marks equal two intact logs after a power loss at that earlier moment. Refusing them would make every power loss need an operator.

The case with `--two-copies` is the expected failure.
