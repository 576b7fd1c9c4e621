# The baseline

Later versions are measured against the tag `baseline`, commit `143fa6a`. It is the first commit
with `pagefill serve`, so no earlier one can pass the scenario below, and it passed at the first try.

## The scenario
`tests/clients/run_server_loss.py` imports a tenant and starts eight workers on unmodified
`@libsql/client`. Each alternates a three-statement write and a read, and moves to the next server
after an error. After every 100 acknowledged writes:

1. The owner is killed and its disk deleted.
2. The new owner, which must still lack more than half of the pages, is killed and its disk deleted.
3. The last server, with the same condition, is killed and restarted on its own disk. It completes
   the fill under traffic.

Then the filled file must equal the output of `pagefill restore` byte for byte and pass stock
SQLite's `integrity_check`. Every acknowledged write must be in it, at the position that its
response named. Stock SQLite replays the writes on the source file: each read must match the replay
at its position, none may precede a response that the client had already seen, and the final rows
must be equal.

Two choices:
- The fill is capped at 8 MB/s until step 3. Without the cap, "killed mid-fill" would be a race
  between the test and the fill.
- A write whose server died has an unknown outcome, and the client does not repeat it. The replay
  takes the order and the set of such writes from a table that every write inserts into. The updates
  do not commute, so a lost, repeated or reordered write changes the rows.

## Results at 2.1 GB
Release builds, the stand-in store at its defaults, data on tmpfs, one run each:

    python3 tests/clients/run_server_loss.py target/release/pagefill --size-mb 2048

| | `143fa6a` (`baseline`) | `735177f` |
|---|---|---|
| Result | pass | pass |
| Pages missing at the second kill | 504,815 of 519,573 | 505,132 of 519,589 |
| Pages missing at the third kill | 505,963 of 519,783 | 506,190 of 519,822 |
| Writes acknowledged, and lost | 577, 0 | 518, 0 |
| Writes applied without a response | 4 | 8 |
| Reads checked | 573 | 516 |
| Client errors, all on connections to a killed server | 31 | 31 |

`tests/clients/run` runs it at 256 MB.

The first version also required half of the pages to be missing on the first owner. That margin was
thin at 256 MB: 40,000 to 50,000 of 65,000 pages were missing, against 62,000 on its successors. In
one run the first owner, which opens with nothing, had read 62 MB for 288 missed pages, and only
1.3 MB for the fill. The likely cause is that a missing interior page is read together with its
leaves. The scenario is about the successors, so the condition now applies to them alone.

## Benchmark figures

A quiet 32-core machine, `pagefill-bench` with `--templates 200MB,500MB,1GB,2GB`, three runs alternating with `0f43c22`. Times are in ms. The baseline already had standbys, run-ahead and B-tree order, so `round-trips.md` measures those by turning them off.

| Scenario | `baseline`, each run | Store requests for each request |
|---|---|---|
| `failover --samples 60`: cold indexed read, median / maximum of 71 | 148 / 180, 142 / 184, 137 / 190 | 28 to 38, and 0.40 to 0.56 MB |
| `failover --samples 15 --kinds ...`: hot read, of 18 | 97 / 116, 95 / 159, 99 / 124 | 110 to 118 for the mix |
| Cold list | 192 / 230, 283 / 484, 225 / 298 | |
| Cold join | 277 / 359, 490 / 575, 371 / 408 | |
| Cold write | 271 / 314, 489 / 536, 356 / 401 | |
| `commit --duration 3s`: 100/s, median / p99 | 64 / 89, 64 / 89, 65 / 89 | 2.7 to 2.9 |
| 256 clients | 99 / 154, 120 / 187, 111 / 168, at 2,509, 2,086 and 2,248 a second | 0.23 to 0.30 |
