# What may be deleted, and by whose settings and clock

## Missing evidence

One stray 404 on a fork's manifest released its pin, and the sweep of its deleted source destroyed the fork. The store client now requires `NoSuchKey`, but the deeper fault was that absence counted as proof. A manifest is never deleted, and a pin is written after the fork's manifest, so an absent one can only be an error. Reading every use of an optional manifest found three more of the kind:

| Where | What happened on an absent object | Now |
|---|---|---|
| Sweep | It withdrew its request, and the objects leaked | An error, and the request stays |
| Removal of the registry entry | A tenant that had been created again stayed unlisted | The entry is written back |
| Creation | It began at epoch 0, replayed the old tenant's log over an empty database, and collected its layers | Refused if the first seal exists, for one more read |
| End of the log | More than 64 lost records looked like the end, and `restore` exited 0 | The log is listed first, and the end must agree with the listing |

Our checks missed these because every test store told the truth about absence, and the test of lost records removed fewer than one window. The loss of the very last records still cannot be told from a log that ends there.

## Retention

Each owner expired restore points by its own flag, in every compaction. All tests gave every server the same flag.

| Option | Why not |
|---|---|
| The first server's value wins | The server with the typo may be first, and a later `--retention 30d` would be ignored |
| The last server's value wins | The same defect, for the whole cluster |
| Refuse a server whose value differs | A rolling change of the flag becomes impossible, and existing mixed clusters stop |
| A flag only raises the stored value, and the admin API lowers it (built) | |

A server without the flag counts as 24 hours. Otherwise a cluster of default servers would have stored nothing, and the first `5s` would have won. That stops once an operator has set a value, or each restart would undo it. On a bucket of the previous release the first server to start may be the one with the short value, so nothing expires there for an hour. Expiry now happens only in a collection, which reads the settings from the bucket each time, so no cached value deletes anything.

## Timestamps

The log state keeps the greatest timestamp so far, so one record from a fast clock relabeled every later commit. New records use the store's clock. For records that exist:

| Option | Why not |
|---|---|
| The least timestamp of this and all later commits | Right for a fast clock and wrong for a slow one, in the dangerous direction: it includes the mistake that the user wants to exclude |
| `Last-Modified` as the time | It is the time of the copy in a copied bucket, and of the shipment for a `replicated` tenant |
| `Last-Modified` as an upper bound only (built) | |

A restore point's label can still be too late. That only makes a restore start from an earlier point. If it is the oldest point, the next commit's corrected time decides. A collection lowers labels that are in the future, since they would never expire. Old records from a slow clock cannot be told from a copied bucket, and stay as they are. The simulation did move wall clocks, but never restored by time.

## Collection that finishes

The whole listing had one deadline and preceded the first deletion, and the loop over deleted tenants ended at the first error, whose result one caller discarded. No test had more than a few hundred records. Records are now deleted page by page, and only the released ranges are listed. Sweeps run 16 at once, and each logs and counts its own failure.

Only an owner collected, so a tenant that is never opened, such as the template of many forks, kept every pin. Servers now visit such tenants hourly. Without an epoch of its own, that collection may delete only layers of fenced epochs, and those that an earlier manifest had published.

## Creation after a deletion

508 sequential cycles of creation and deletion on the previous release, through three servers, did not produce the reported "another writer has changed the manifest". A creation that overlaps the deletion's tombstone, or a second creation, does: both finish the deletion, and the slower one took the other's progress for a conflict. Writing a tombstone that is already there is now a success, and losing the name is `TENANT_EXISTS`. A creation whose last write fails tries to fence it with a tombstone and reads the result, so it reports success, a certain failure, or `OUTCOME_UNKNOWN`.
