# Bug 264: records that are copied between two live clusters join them

- **Found by:** a model-run check of suspects from earlier journal entries.
- **Cases:** `tests/cases/backup/copied_node_records_join_clusters.py`.

## Symptom

Another tool copies a bucket, a server with the same key starts on the copy, and its record in `nodes/` is copied back. A `DELETE` that is sent to that server 12 s later removes the original's rows, in both of two runs. Without the copy back, it does not.

## Cause

A server [accepts a peer](../bucket-identity.md) whose record is in its own bucket.

## Fix

Any proof that is stored in the bucket is copied with it, so the identity must come from the configuration. A server's record now carries its cluster name: `--cluster-name`, or a hash of its endpoint, bucket and prefix. A record with another name makes neither a member nor a verified sender.

| Option | Verdict |
|---|---|
| The name in the peer handshake | Needs a new peer version, and members would still include servers that refuse every call |
| **The name in the record** | Chosen. `0fdca77` ignores the trailing bytes, and its own records, which have no name, are accepted |
| Adopting the name of a server that runs on this bucket | Needs no flag, but replication that also copies deletions passes that test, which is this bug again |

One bucket behind several endpoints must not silently become two clusters. So a server that lists a record with another name runs the 4 s probe of the bucket, and refuses to start if that server answers it. It answers probes itself meanwhile; otherwise two servers that start together would both miss each other. The cost is 4 s at a start on a copy that still has the original's records.

Two stores that have the same endpoint, such as `localhost` on different hosts, get the same default name. No fix is possible for two such clusters that also share a key, reach each other's servers and have `nodes/` copied both ways: their configurations are equal, and so is everything that a server can read about its peers. A default that includes the host would split one cluster whose servers each reach the bucket through a local proxy. `--cluster-name` tells them apart. A record without a name no longer matters, since its server [has no version in common](312-wrong-list-and-empty-fork-beside-0fdca77.md).

The case with `--same-name` is the expected failure.

## Tried for equal names

A starting server usually calls the other cluster before its record has been copied there, and is refused. If its record has been in its own bucket throughout, that proves two buckets. A prototype remembered this for good, and refused that peer in both directions.

| Trigger, on real processes | Without it | With it |
|---|---|---|
| That of `--same-name` | The original's row is deleted | Kept, 2 of 2 runs |
| The original's server is paused until the record is copied | Not run | Deleted, 2 of 2 runs |

So it only turns the bug into a race between the copy and the first call. It also adds a refusal that nothing but a restart ends, which [the design avoids](../bucket-identity.md). It was removed.
