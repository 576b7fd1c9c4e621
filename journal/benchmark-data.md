# Benchmark data that needs no reference copy

## Problem
Every answer has to be checked, on tenants of up to 30 GB, in fleets of 40,000, with writes in flight. The data also has to be aged: in a freshly loaded file each table is one run of pages, which makes any read-ahead look perfect.

## Checking
| Option | Why not, or result |
|---|---|
| Replay on a stock SQLite copy | One writable copy for each tenant; the client machines cannot hold them |
| A checksum column in each row | Passes a stale row, a row from the wrong key and a short list |
| Rows as a function of (seed, ordinal, version) | Chosen. The client keeps only the versions that it wrote |

A row is right if all its columns match its own version, and that version is at least the newest one acknowledged before the request was sent and is one that was really attempted. Versions are Unix microseconds, so that a later run on the same fleet can tell an earlier run's write from a wrong one. The check does not compare two reads of an unacknowledged write; the fault harness does that.

A list with `LIMIT 20` has no fixed answer while writes reorder the index. So each customer gets 22 orders and loses exactly two, which also supplies the deletes.

## Aging
Updating random rows while inserting makes a row's final version depend on the whole random sequence. Instead the number of updates is a hash of the ordinal (20% get one, 5% two), and only their times are random: each is put in one of 4,096 later periods. Bodies change length, so updates split pages.

Generation is single-threaded stock SQLite on tmpfs with a 3 GB cache, on a busy machine:

| Size | 200 MB | 1 GB | 2 GB | 4 GB | 30.9 GB |
|---|---|---|---|---|---|
| Seconds | 4 | 25 | 50 | 110 | 1,031 |

A writer of B-tree pages of our own would be faster, but its page placement would be our guess of SQLite's. It was not built. Text uses 16 equally likely symbols; the 1.0 GB template is stored in 525 MB.

## Many tenants
Copying a template's objects gives each tenant its own keys and prefix, which `fork` does not: forks read their source's layers, so they all share its prefix limit. 4,000 tenants (112,000 objects, 1.7 TB of object bytes in 629 MB of disk) took 9 s at the store's default latency.
