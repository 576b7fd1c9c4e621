# The stand-in store

## Problem

Every latency figure of the project is measured against this store. If it is softer than its stated limits, the figures are false. If it is slower, they measure the store. Fencing and log tests also depend on it for atomic conditional writes and for S3's ambiguous outcomes. The required capacity was 30,000 small requests/s, several GB/s, thousands of connections and millions of objects, all durable.

Figures are from `examples/measure`, on a 32-core virtual machine shared with compilers (load average 7 to 42). Each is a single run unless a range is given. Options marked "not built" were rejected by reasoning alone.

## Server

Plain hyper with quick-xml. An S3 framework such as s3s (not built) would provide parsing, but latency, pacing and faults all need control of the connection and of each body chunk. `object_store`, boto3 and Litestream worked with the hand-written subset without a protocol fix.

Unknown subresources return 501. Otherwise `PUT /key?tagging` would overwrite the object.

`start` gives the store its own Tokio runtime. Tests call blocking SQLite code on their runtime, which would otherwise stall the store, and dropping a runtime closes every connection as a crash does.

## Storage

| Option | Outcome |
|---|---|
| One file for each object, hard links for COPY | Not built. Needs a create, an fsync and a directory fsync for each PUT, and an open for each GET; ext4 allows 65,000 links |
| Log-structured packs with a compactor | Not built. The compactor's I/O would appear in latency measurements |
| 17 sparse append-only packs, reference-counted extents, hole punching, and a journal of index changes | Chosen. A fixed number of descriptors, no data movement, COPY is a reference. Costs 4 KiB alignment |

Objects of at most 256 KiB have their own pack, so that their fsync does not write out a 16 MiB upload. The journal is compacted only at startup; 3 million objects restart in 13 s and use about 330 bytes of memory each.

### Failure: one pwrite for each small PUT

The first version (49be1d5) wrote each small body to the small pack on a blocking thread as it arrived. The guess was that a 4 KiB buffered write is too cheap to matter. It held 10,000 PUT/s on four shards, but one process offered 30,000 PUT/s completed about 18,000/s (the directory grew by about 70 MB/s). The open-loop client kept adding connections, the store reached its limit of 20,000 descriptors within 5 s, and the benchmark hung. The likely cause was contention for the pack's inode lock between dozens of writer threads and fsync; no profile was taken of that version.

Since 898f384 a small body stays in memory until the journal thread commits its object. That thread allocates adjacent locations and makes one write and one fsync for the batch. This is safe because no read returns before the sequence number that it observed is durable. A rejected conditional PUT no longer touches the disk.

| Version | 30,000 PUT/s offered | Closed loop |
|---|---|---|
| pwrite for each PUT | about 18,000/s, then a hang | did not finish |
| One write for each group commit | p50 56.6, p99 81.0 and 81.3 ms | 35,900 and 45,700 PUT/s |

A profile of the closed loop is now led by thread wakeups and context switches (28%), with no other symbol above 4%. Sharding the index lock is the next thing to try, but the requirement is met.

### Durability and the instant of effect

A store that applies a write on arrival, or just before the response, hides races: requests would take effect in the order in which they were sent or answered. Each request therefore takes effect at a uniformly random instant of its latency. An fsync after an instant near the end would lengthen the request, so writes draw their instant from all but the last 15 ms. PUT and GET have the same p99 within 1 ms.

The index changes before the fsync, so a read could return a write that a crash then removes. Each result waits for the sequence number of the object that it saw, and a 404 waits for the last delete. Waiting for the newest sequence number instead (not built) would put an fsync into every probe of a free log slot.

hyper cancels a handler when its client disconnects, which would have made a killed server's in-flight PUTs vanish. Writes run in their own task.

After a SIGKILL during 10,000 PUT/s, all 1,009,661 acknowledged PUTs read back, and 203 unacknowledged ones had been applied. Power loss was not tested. `--no-fsync` exists for unit tests on a disk that other programs saturate; its gain was not measured, and every figure here has fsync on.

ETags hash the content, so a compare-and-swap that writes earlier bytes again has the same ABA hazard as on S3. A counter would hide it.

## Links

The failure to reproduce is a small read that waits seconds behind 64 MB reads.

| Option | Small read behind 16 x 64 MB on 125 MB/s |
|---|---|
| Token bucket with backpressure, one 256 KiB chunk of each stream queued (not built for downloads) | 34 ms by calculation. This is fair queueing, and the product would pass with no scheduler |
| Reserve a whole response at its first byte (not built) | Seconds, but one 64 MB read would block an idle 10 Gbit/s link at that link's rate, which a 100 MB/s stream cannot do |
| Chunks enter the queue at the stream rate, without backpressure | Chosen. p50 6.7 s, p99 7.6 s; another client stays at p99 82 ms |

A link is only the time at which its queue empties. Queued chunks are references to disk ranges and are read at departure, so gigabytes of backlog need almost no memory on a shard. A gateway does buffer the real bytes.

Uploads use the first option, because the client decides when the bytes exist. A large upload therefore delays a small PUT less than a deep buffer would.

Tokio's timer has 1 ms ticks, and a chunk lasts 2.6 ms, so departure times come from a nominal schedule that can catch up by 20 ms: 99.7 MB/s for one download. The timer also adds about 1.5 ms to the first byte (p50 56.5, expected 55). It is left uncorrected, because subtracting the mean error would let some requests finish below 30 ms.

## Shards

| Option | Outcome |
|---|---|
| Clients choose the shard | Product code would know of the stand-in |
| The entry process applies latency, and forwards at the instant of effect | Not built. Queueing on the owner's link would overlap the remaining latency, which softens the store |
| The owner applies everything but the client link; the entry process is a streaming proxy | Chosen. p50 56.5 ms through a gateway, 56.4 ms without |

Sharding by first key segment keeps the prefix rate limit and any LIST within a tenant on one process. `--total-mb-per-s` is divided equally, since a shared queue would need a round trip for each chunk; skewed traffic therefore saturates one shard's part early. A COPY across shards looks up the source's ETag in a map of weak references, with one fetch at a time for each ETag. Sixty copies of a template on three shards, half of them after a restart, store its bytes three times.

## Not measured

- Shards on separate machines: the runs used four shards and a gateway on loopback.
- 15 GB of distinct bytes: the largest run stored 6.4 GB. A 15 GB object built from part copies returned the right bytes at an offset of 14.75 GB.
- Reads that miss the page cache.
