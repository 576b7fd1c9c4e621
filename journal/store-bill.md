# The S3 bill

## Problem

For 600 servers and 40,000 `replicated` tenants that each write once a second, the requests were to cost $75,000 a month. We reported $144,000, from 0.20 PUTs and 0.67 GETs a commit, and could not say what half of them were.

That fleet makes 104 billion commits a month. So 0.01 PUTs a commit cost $5,200, and 0.1 GETs cost $4,100. Shipping every 9.5 s is the floor: 0.1 PUTs and $51,800 if writes are evenly spaced, and 0.095 and $49,400 if they are a Poisson process.

## The old figure was wrong

It came from 30 tenants in 60 s, just after they were opened.

- Each server's own requests were divided among 10 tenants, not 67. The write-ahead log's marks alone were 0.05 of the PUTs, or $26,000 for what costs $3,900.
- The window held no steady state. A tail was compacted after 126 s, and a merge or snapshot came later still. A standby's first load is about 200 GETs, which probably explains most of the 0.67.

Two measurements replace it. Their errors differ, so both are given.

| | Measures | Leaves out |
|---|---|---|
| `pagefill-bench bill` | Real processes and the stand-in's access log, so hedges and retries count. A tenant's requests are scaled by commits and a server's by servers | Whatever is rarer than the run is long |
| `cargo test --workspace --test store_bill -- --ignored --nocapture` | One tenant for five hours of virtual time, with evenly spaced writes: tiers, snapshots and collections | Latency, stalls and the servers' own requests |

A real run of 8 minutes gave $75,700 with no change at all, which would have been as wrong as the first figure. One of 25 minutes gave $93,600, and five virtual hours $96,500.

## Attribution

Dollars a month, at `replicated`. The real runs lasted 25 minutes with tenants of 20 MB, 30 before and 60 after, at the same time on a machine with a load average of 150 to 270.

| Requests | Real, before | Real, after | Virtual, 180 MB, before | After |
|---|---|---|---|---|
| Log PUTs | 60,200 | 53,200 | 51,800 | 51,800 |
| Layer, manifest and boot pack PUTs | 10,800 | 5,400 | 12,100 | 6,200 |
| Layer GETs | 5,200 | 1,100 | 16,000 | 550 |
| Manifest GETs: before each compare-and-swap, and by the standby | 1,000 | 500 | 900 | 450 |
| Log GETs, for reads and standbys whose peers answered late | 800 | 400 | 0 | 0 |
| Collection's LISTs | 0 | 0 | 150 | 150 |
| Lease LISTs, 1.25 a second | 9,700 | 9,700 | | |
| Write-ahead log marks, 0.5 a second | 3,900 | 3,900 | | |
| Membership LISTs | 1,500 | 1,500 | | |
| Usage records, keepalives, settings, sweeps | 470 | 470 | | |
| Total, with the real runs' server rows | 93,600 | 76,300 | 96,500 | 74,800 |

The two real runs differ in log PUTs by chance, not by a change. An entry that some member has not persisted within 20 ms is shipped at once, so each stall costs a PUT. A quieter run had 0.097 a commit, and these had 0.116 and 0.103. Disks whose syncs take over 20 ms once in a hundred add up to $5,000.

Two later runs had the fleet's 67 tenants a server, which changes only how the requests are summed:

| 200 tenants | Commit p99 | Log PUTs a commit | Total |
|---|---|---|---|
| 15 minutes, with the store on a shared disk, and partly beside two bursts of 8,000 opens | 762 ms | 0.220 | $147,200 |
| 4.5 minutes, with the store in memory. It includes each tenant's first, short tail, and hardly a snapshot | 18 ms | 0.097 | $76,000 |

The first had revocations, so servers stalled for long. Its logs were not kept, and the cause is inferred from the second. No long run of 200 tenants on a quiet machine exists. At `bucket`, 30 tenants in 15 minutes gave 1.084 PUTs and 0.24 GETs a commit, or $584,000.

**Wrong guess:** that the GETs were the standby's. In a trace of 3,300 virtual commits it read only the manifest, since it takes its pages from the records that the owner sends it. The tail was already merged from memory too.

## Merges read in small parts

Nearly all the layer GETs were merges of change files. A merge asks for 1 MiB at a time, but the store client divides background reads by its window, which restarts after each idle second. On three servers a part is about 70 kB. The window's start is shared among the servers, so among 600 a part is 8 to 16 kB by its formula. No test on three servers could have shown that cost, which would have been several times $16,000.

| Option | Verdict |
|---|---|
| Do not divide a merge's reads | One read of 1 MiB in a window of 32 kB pauses all background reads for 2 s, standbys' too. Not built |
| **Take the pages from the owner's file** | Chosen (`518bb38`). 6,948 layer GETs in five hours became 169, and the bytes no longer compete with a failover |

A page is taken only if the volume's base finds it in the very layer from which the merge would read it, under the lock that keeps checkpoints out, and with a valid checksum. Layers are immutable, so no reasoning about txids or restores is needed. Pages that have changed since the merge was planned are read from the bucket, frame by frame if they are few. An owner with holes reads as before. The tail's merge never touches the disk.

The cost: a snapshot reads the whole local file, and a merge no longer notices a damaged object that it replaces. It repairs it instead; `verify` finds the others.

## Compaction's PUTs

Each compaction is a layer and a manifest. Five virtual hours at 180 MB, each row with those above it:

| Change | PUTs beside 1,800 records | GETs | MB uploaded by compaction |
|---|---|---|---|
| None | 419 | 7,345 | |
| Local pages | 419 | 566 | 1,073 |
| A tail of 24 records, not 12 | 227 | 386 | 971 |
| The tail absorbs layers of 2,048 pages, not 1,024 | 215 | 433 | 986 |

The last row gains only $240. It stays because a tail of 24 replicated records would otherwise never absorb anything. At `bucket` the three changes took 1.173 PUTs and 0.60 GETs a commit to 1.087 and 0.15.

### What the longer tail costs

An open reads the tail in one round only if it requests enough slots. So the limit follows the manifest's `tail_length_hint`: 12 records under a hint of 16, and 24 under one of 36. The hint rises when a tail fills, and falls after an idle period or a new owner. Imported, closed and quiet tenants, which are most cold opens, cost what they did.

`cold-open` at 200 MB, 100 opens of each kind, with each tail at its longest. The template's server was killed after the tail was written, by a temporary change to the benchmark. Latencies were taken at a load average of 200, where they differ by more between equal runs than here.

| Tail | Requests | MB | Median ms, rowid; index |
|---|---|---|---|
| 11 records of one commit | 77 | 5.1 | 204; 229 |
| 23 of one | 97 | 5.2 | 179; 213 |
| 11 of ten updates, like replicated ones | 77 | 6.3 | 172; 232 |
| 23 of ten | 104 | 7.8 | 186; 239 |

So such an open has 20 to 27 more requests, and at `replicated` up to 1.5 MB more, which is 12 ms of a link of 1 Gbit/s. A new standby pays the same. Owner and standby keep the tail in memory, on average 0.7 MB more each for a replicated tenant; the limit of 2,048 pages has not changed.

A failover to a standby reads no tail. But the new owner compacts it within 1.5 s, and that merge used to absorb older layers, reading megabytes at commit priority just when a rack's tenants all need the store. With the larger limit that would have doubled. The first compaction of an epoch now absorbs nothing, so it reads no layer. Its upload is up to twice as large as it was. No failover was timed for this.

## Not done

| Option | Would save | Why not |
|---|---|---|
| Renew the lease by a GET of one key that a revoker changes, and list only then | $8,900 | The key must be written after the revocation, which adds a round trip to the loss of owner and standby together, and that misses its target already. Written beside it, the key can never be cleared. This is the next step if the bill must fall |
| Marks every 10 s | $3,100 | The guarantees promise 2 s |
| A tail of 32 records | About $1,400 | Another 1 MB for an open |
| Keep the manifest's version, and skip the GET before each swap | $220 | Too little |
| One object for the records of all of a server's tenants | About $45,000 | A tenant's log is fenced slot by slot, and opened by fixed keys in one round trip |

## Why our checks missed it

The benchmark reported totals by method, for a window shorter than the cycle that it was meant to include. A test now counts the calls of 20 virtual minutes by kind. It fails with a tail of 12 records. Other tests fail if a merge ignores which layer a local page is from, or if an epoch's first compaction absorbs.
