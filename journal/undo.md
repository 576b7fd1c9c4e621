# Undo: restore in place and undeletion

## Problem

Undoing a mistake took a fork, a deletion and a second fork. The tenant was absent in between, its tokens and restore points were gone afterwards, and a deletion itself could not be undone. The aim was a restore in well under a second at any size, atomic through a failover, that can itself be undone.

## How a restore enters the history

Only the last option was built. The others were rejected on paper, for the reasons given.

| Option | Why not |
|---|---|
| Commit the old version of every page that changed since | An ordinary commit, so no server needs to know. But undoing `UPDATE t SET ...` on 30 GB rewrites 30 GB, in memory |
| Delete and create in one step | The tenant is absent between the seal and the manifest, a crash there leaves it deleted, txids repeat, and every server drops its file |
| Change only the manifest | A reader trusts a free log slot with a manifest up to 5 s old, so it would answer from the replaced state for 5 s |
| A log record that carries the new layers with their trailers | Trailers of a large snapshot are megabytes, and the head's stack would no longer be the manifest's layers plus the tail, which compaction relies on |
| Stage the layers in the manifest, and commit them with a seal (built) | |

The seal is 20 bytes and says only "txid N is a restore". No log head crosses it by itself: whoever reads it first moves the manifest's floor past it, and everyone adopts that manifest. So the invariant about the stack holds, and a crash at any point leaves either the old state or the new one. The seal counts only if N is the next txid, so a commit in doubt that lands before it turns it into a plain release, and cannot produce a broken chain.

Txids never go back. The restored stack is the old restore point's layers and one more, which is labeled as ending at the new txid. History stays one sorted list, in which a restore point can be marked as a discontinuity that replay does not cross and thinning does not remove. Undeletion and the copy of a bucket use the same mark. The seal also carries the request's id, so a router that retries after a failover finds it, and does not restore twice over writes that were acknowledged in between.

The first version checked `writer_epoch` when it staged, and did not raise it. The cluster simulation found that a deposed owner could then replace its successor's staged layers, after which the successor's seal left the tenant unopenable. Staging now raises it. The storage model test missed this because its deposed owners compact and collect, and never restore.

A fork used to copy every commit between the restore point and its target, so one bulk load made it as slow as the load. Commits that have their own segments are now listed in the manifest as they are, by forks and restores alike.

That left bulk loads of smaller commits, whose pages are in their log records. Restore points were at least 256 txids apart, so after 200 commits of 1 MB a restore to txid 160 to 190 copied nearly the whole database, in 1.4 to 1.7 s. A floor now also becomes a restore point once 2 MiB have been stored since the last, and the same restores take 0.52 to 0.62 s. The cost is that more intermediate layers are retained, within the same limit of 32 points. The first measurements missed this because their database was imported.

## Round trips

Serial store requests from the call to the new head, counted under a paused clock (`restore_in_place_takes_a_fixed_number_of_round_trips`), each change added to the one before:

| Version | Round trips |
|---|---|
| First | 12 |
| Read the manifest again only if a layer turns out to be missing | 11 |
| Load the restore point's trailers beside the replay | 10 |
| Pass the new layer's trailer in the manifest | 9 |

Two more could go by reusing the version from the staging write and by staging beside the upload. They were left, since they need a second form of the compare-and-swap.

Through the admin API of three local servers, with the stand-in at its defaults, 2,000 commits of history and 12 random targets, on a machine with a load average of 70 to 100:

| | Restore, median / maximum | Until a write after it is acknowledged | Undeletion |
|---|---|---|---|
| First version, 205 MB | 0.65 / 0.87 s | 0.81 / 1.01 s | 0.85 s |
| Final, 205 MB | 0.50 / 0.63 s | 0.65 / 0.84 s | 0.74 s |
| Final, 2.1 GB | 0.46 / 0.65 s | 0.63 / 0.83 s | 0.83 s |

The time does not depend on the size, but it does on the distance from the previous stored restore point: one read for each record, 256 at once. With 32 points spaced by age, that distance is up to about a third of the target's age, so going back an hour in a tenant with 100 commits a second reads some 100,000 records. That was not measured and is not under a second. Writes go on during the replay.

## The local file

The owner keeps a page if the old and new stacks read it from the same layer. That needs no knowledge of lineage, so it is also right for the undo of an undo. After a restore of the 2.1 GB tenant, 107 to 1,964 of 501,261 pages were missing. The old owner takes the tenant again at once, since the ranking would often choose a server without the file.

The first version was wrong. The volume's model test, once it had restores, returned a stale page at seed 36: a checkpoint that was running during the restore had already written a later version of a page that both stacks share. The ordinary reset drops every page that changed after the base, which hid this race. The restore now drops the pages of all pending changes too.

## Deleted tenants

A name must be free at once, and using it again must not destroy what was there: that is how a mistaken deletion is usually followed. So the manifest has a list of deleted timelines, and collection computes retained spans of the log, not one lower bound. An undeleted tenant gets a new `first_epoch`, so no server confuses it with the state that it closed.

Two things were found while writing this:

- Tokens. If tenant A is deleted, B is created and deleted, and A is undeleted with its own cut-off time, B's tokens open A. Each deletion therefore raises the cut-off of all earlier entries.
- Seals. The first seal of an epoch is never deleted, and seals now carry commits, so a purge would have left pages of the purged tenant for good. Collection overwrites such a seal with an empty one. It costs a read and a write once for each epoch.

A `replicated` tenant at first shipped each batch as one merged commit, so a time selected a state up to 10 s earlier. The first version of the CLI test restored a txid inside a batch, and passed or failed by timing. A batch now keeps a restore point for every 250 ms.

## Later figures

A restore that read 100,000 log records took 145 s, in one run on a busy machine. `purge` returns after about 6 s.

A state expires with the stored point after it, which is at most an hour later unless the tenant has its 32 points. Objects are deleted within about an hour after that, and sooner with a short retention. If a server dies before it has stored a point, and no request reopens the tenant, another server does so within about 90 minutes.
