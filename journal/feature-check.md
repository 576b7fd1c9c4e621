# Checking large transactions, provisioning and the command-line clients

A tester who wrote none of this code used it from the manual, on a dev build of `c96a4676`. Each run had a stand-in store and three or four servers as separate processes, with `--page-memory 256MiB` for large transactions. The machine was overloaded, so no times are given. The scripts were not kept, except as the two cases below.

## Defects

| Defect | Case |
|---|---|
| `migrate` ran a file's `-- Down` or `-- !Downs` section too, and exited with 0. That can delete rows | `migration/migrate_runs_down_section.py` |
| `shell .dump \| shell` fails with `SQLITE_AUTH` if a string literal in the schema contains CRLF | `clients/shell_cannot_load_dump_with_crlf.py` |
| An upload that is refused before its body is read can give the client a broken pipe instead of the status: 3 of 5 with Python's `http.client` and 2 MB. `import --url` reports the cause | None; it depends on timing |

## Runs without a loss or a wrong answer

| Subject | Load and faults | Checked |
|---|---|---|
| Random large transactions | 170 requests on tenants that start with 40 MB of rows: updates, indexes, `VACUUM`, savepoints, rollbacks, failed statements and several commits in one request. Five page sizes, all auto-vacuum modes, both levels. 83 met a kill, a lost disk, SIGSTOP, SIGTERM, `cancel` or a paused fill | Each state equals a local SQLite file's before or after the request, as its response requires. So do 784 concurrent reads. 2,271 concurrent small writes are present. 67 times, the filled file equals a restore and `0fdca77`'s restore of the tenant or a fork, and `verify` passes |
| A lost owner around the upload | 51 updates of 45 MB, 44 of them unanswered at the fault | All rows or none, and never applied twice |
| Stopped `VACUUM` and `CREATE INDEX` | 64 with `cancel` or a lowered quota (39 failed), 29 with a full disk (17 failed), 25 with PUT faults of up to 6 s (none failed) | The same stream then reads the same rows and writes. The final file equals a restore |
| The lock-byte page | One insert of 1.1 GB with auto-vacuum, a `VACUUM`, a lost disk, and a truncation to below 1 GiB | The file equals `0fdca77`'s restore three times |
| Old snapshots | Nine tenants spill and vacuum at once, each under an open read transaction | Each reader sees its old rows. An explicit `checkpoint` gives it `STREAM_EXPIRED` instead |
| Forks | 1,096, eight at a time, of sources that are written, compacted, collected, deleted and purged, with a retention of 1 s and 24 lost disks. Two of the four runs reuse names, and have lost replies and late writes | All 988 that remain download whole, and `verify --all` passes. Without reused names, each has the writes that preceded it |
| Uploads | 19 valid, truncated, corrupt or WAL-mode files, 2 interrupted bodies, 6 racing for one name, and 6 with a kill | A refusal leaves no tenant. One racer wins, and its file is stored |
| Tokens | 4 insufficient credentials on 6 endpoints; 8 revocations through different servers; a re-created name | Refused, while a token issued directly afterwards works |
| C library | 27,700 random statements through Python's `sqlite3`, with 11 kills and freezes | Rows, errors, counters and transaction state equal a local database's. One transaction was lost with an error, as documented: a `SAVEPOINT` began it and its `RELEASE` had failed |
| `migrate` | Two overlapping runs of 40 files on 30 tenants, with 5 kills and freezes; 13 unusual files | Each file is applied once, and a failed one not at all |
| Functions | A partial index, generated columns and a `uuid()` default, through a dump, a restore and an import | The dump's copy has the same rows, and passes `integrity_check` |

The first kills seldom hit an upload, because the repetitive rows made it too short. The second run therefore uses random bytes.

Not run: the Ruby, PHP and Go drivers, an interrupted download, a terminal, a replay that uses the new functions, and a store outage of over 30 s during an upload.

## Two changed tests

**`d396c9d9` is justified, and excludes more than it must.** A wiped log leaves its last mark in `missing_logs`. A copy from between that mark and the log's end then passes as intact, which [the assumptions](../docs/guarantees.md#assumptions) exclude in the same words as at `e4f45971`. `wal/mark.rs` and the mark's interval have not changed since, and neither `7f993077` nor `926d5964` changes when a mark is written. But the simulation's flag is never cleared, so that host also gets no bit flips, foreign logs or old copies of later, marked logs. This is from the source alone: seed 469 passes at `c96a4676`, which lacks the change, so its trace was not seen.

**The idle limit of `926d5964` is looser in total, by design.** It allows 11 requests a second where it allowed 4. The new 7 are only GETs under `leases-`, whose interval of 150 ms needs 6.7, and all other requests keep the limit of 4. So it hides no other request, but it records a new cost of 6.6 GETs a second for each idle server.
