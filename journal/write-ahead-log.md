# The write-ahead log

## Problem

A `replicated` commit is acknowledged once three disks have it. One sync must serve all tenants of a server, the space must be bounded, and after a restart the log must be able to say "these are all the entries that I acknowledged", or else "unknown". An empty or old log that passes for a complete one loses commits silently.

## Layout

| Option | Verdict |
|---|---|
| A file for each tenant | One sync for each tenant and commit |
| Segments, deleted oldest first | One tenant that cannot ship pins every later segment. Deleting in any order makes a missing segment undetectable |
| **Two files that take turns; each starts with a snapshot of the live entries** | Chosen. Live entries are in memory anyway and are at most 10 s of commits, so the copy is small. Nothing is ever deleted or allocated, and a failed sync has a simple recovery: write a snapshot to the other file |

Batches are numbered and start on 4 KiB boundaries, and only one is in flight. Recovery takes every valid batch of both files and requires the numbers from the last snapshot on to be consecutive. So a torn last batch is ignored, and damage anywhere else is detected, with no header or index to keep consistent.

Releases are not logged. After a restart the server asks for each recovered tenant's owner, and forgets the entries once the epoch has ended.

## Telling an empty tail from a lost one

An idle tenant has nothing in the log, and neither has a wiped disk. Each snapshot therefore lists the incarnations of which the log has lost nothing. A restarted server donates for an epoch only if the member named in it is on that list.

## Old disks

A disk restored from a snapshot is intact, and only short. No local check can tell it from a crash at that moment.

| Option | Verdict |
|---|---|
| Require two donors | Breaks "survives the loss of any two racks' disks" whenever the third server restarts |
| Distrust a donor whose log ends before the bucket's | Free, but misses a tenant that wrote once after the copy |
| Record the position with every commit | A PUT for each commit, which is what the level exists to avoid |
| **A mark in the bucket, at most every 2 s while the log grows** | Chosen. A log that has not reached its mark donates nothing. At most 0.5 PUTs a second for each server, about $4,000 a month for 600 |

A copy from the last 2 s before the crash still passes. To narrow that further, a successor that has only restarted donors waits for the fence, about 2 s, and takes the longest log among those that answered. The remaining case needs such a copy on one server and the other two lost or unreachable, and is stated in the guarantees.

The mark also names the files. A server that is started on the wrong bucket finds no mark, starts new files, and leaves the real ones alone. My first design would have found "no such tenant" for each entry and dropped them all.

## A slow member

There is one rule, and no health flags: if some member has persisted nothing for 20 ms while an entry waits, everything unsent goes to the bucket. The deadline is reset only by progress, so after a member dies the first commit pays the 20 ms and later ones go to the bucket at once.
