# Compaction thresholds

## Problem

The thresholds in `compaction.rs` were chosen by reasoning, before any run. They trade three costs: bytes written for each byte committed, the number of layers (a cold descent may send one request to each), and the stored size (which a fill downloads). Was any of them poor?

## Method

`cargo run --release -p pagefill-storage --example compaction -- FILE uniform|zipf COMMITS RATE` runs the real compactor and encoder on an in-memory store. Each commit rewrites page 1 and four random pages of an aged database, and the compactor plans once for each `RATE` commits, as an owner does each second. Zipf has exponent 1, with ranks scattered over the file. Figures are stored bytes divided by the bytes of the log records, so the log itself is 1.00.

The database does not grow, contents do not change, and jobs take no time. A real snapshot takes long enough that a few more layers collect meanwhile.

## Results

1 GB (249,000 pages) and 100,000 commits, which is 0.96 GB of log and, at one commit a second, 28 hours. The last row is 4 GB and 300,000 commits.

| Writes | Tail merges | Change files | Snapshots | Manifests | Total | Layers: mean, max |
|---|---|---|---|---|---|---|
| Uniform, 1/s | 3.44 | 2.05 | 2.17 | 0.60 | 9.3 | 7.1, 13 |
| Uniform, 100/s | 1.36 | 1.98 | 2.17 | 0.08 | 6.6 | 6.5, 11 |
| Zipf, 1/s | 2.65 | 1.04 | 0.55 | 0.66 | 5.9 | 8.0, 14 |
| Zipf, 100/s | 1.26 | 0.91 | 1.09 | 0.08 | 4.3 | 7.0, 12 |
| Uniform, 100/s, 4 GB | 1.36 | 2.68 | 2.15 | 0.08 | 7.3 | 7.9, 14 |

The current layers peaked at 1.31 times the size of the import in every run. Four times the size added 0.7 to the total and 1.4 layers: one more tier, as a ratio of 3 predicts. One snapshot is 0.54 in the 1 GB rows, so that column is coarse. 30 GB was not run.

Wrong guess: the boot pack holds the snapshot's trailer and is rewritten whole, so I expected it to dominate on a large database. It is 0.01 to 0.02. Most trailers are merged away while they are still in the manifest. The manifest costs more, 0.6 at low rates, because it carries those trailers in each revision.

## Options tried

Tail merges are the largest part at low rates: each absorbs the small layers before it, again and again. Each change was run alone, at one commit a second.

| Change | Uniform: total; layers | Zipf: total; layers | Peak size |
|---|---|---|---|
| None | 9.3; 7.1, 13 | 5.9; 8.0, 14 | 1.31 |
| Absorb an older layer only up to 1x the merge, not 2x | 9.1; 7.4, 13 | 5.4; 8.8, 17 | 1.31 |
| Absorb up to 256 pages, not 1,024 | 8.8; 7.8, 15 | 5.7; 8.8, 16 | 1.31 |
| Snapshot at 60% of changes, not 30% | 8.2; 7.8, 14 | 5.5; 8.5, 15 | 1.61 |

The first two take 0.7 to 1.2 from tail merges, but the uniform total falls by only 0.2 to 0.5: the bytes move to the next tier. (The first row's uniform run also fit one more snapshot.) The third saves 1.1, and makes a fill up to 23% larger.

## Decision

The thresholds stay. No option saves more than 12%, and each adds layers, which cost requests during a failover. Uploaded bytes are free on S3, and the number of PUTs is set by the tail length, which none of these changes.
