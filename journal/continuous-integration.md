# Continuous integration

## Problem

At `0fdca77`, CI took 28 minutes and ran 82 of 620 cases: the expected failures, of which it accepted a pass too. So no case protected a fix. The aim was every case, in under 35 minutes on 32 cores from a fresh clone, with no retries and no failures by chance.

Unless stated otherwise, the figures are from a machine of 32 cores that also ran unrelated builds and tests, at a load average of 25 to 200.

## What the cases cost

I expected to need shorter sleeps. A run with each case measured showed otherwise: the 620 cases took 15,000 s in sum, but only 3,600 s of CPU time, a quarter of a core each. One takes 707 s, as it waits for the idle timeout of 620 s, which has no flag. The next longest takes 179 s. With about 35 cases at once, the others end after 8 to 9 minutes, so shorter sleeps would gain nothing, and they would change the timing of fault tests.

| Decision | Alternative | Evidence |
|---|---|---|
| Longest first, within 60% of the cores and memory, by `RESOURCES` | 8 jobs in list order | 12 minutes against the 20 that were recorded before. One case takes 11 GiB and another 3.7 cores, so a larger fixed job count is unsafe |
| The debug binary (`opt-level = 1`) | A release build | 3,628 s of CPU time against 3,590 s. The Rust tests build it anyway, and it has debug assertions |
| Files on a tmpfs | The disk | Not compared. It removes the cases' shared disk queue. Cases of disk faults mount file systems of their own, and the Rust tests stay on the disk |
| A session for each case | One session for the run | See below |
| cargo-nextest | `cargo test` | 179 s for 1,178 tests. `cargo test` runs one binary at a time, and the longest tests of the binaries summed to about 350 s in another nextest run |
| Earlier releases in the debug profile, with one target directory | Release builds | The setup, with three releases and before it built the Python package, took 38 minutes of CPU time. 0.1.0 is needed for its refusal, `2c31e40` for data that it left, and `0fdca77` for mixed clusters |

## One full run

From a fresh clone at `c64253b`. The first five stages run concurrently, and got only a small share of the machine.

| Stage | Seconds |
|---|---|
| `set_up_clients`, `build_python_package`, `lint_rust`, `build_rust`, `set_up_cases` | 611, 642, 766, 860, 994 |
| `test_rust` | 187 |
| `test_status_page` | 33 |
| `test_python_package` | 123 |
| `test_clients` | 199 |
| `test_cases` | 711 |
| Total | 2,247 |

The test stages took 21 minutes. The total was above the aim only through the starved builds. A fresh clone of `db94930` built in 354 s on the otherwise idle machine, and took 1,450 s in all.

The suites run one at a time, because they depend on timeouts. If CI must become shorter, start the case of 707 s beside the other suites: it is idle.

## Failures by chance

| Run | Sessions | Unexpected results, apart from changes of the product or the declarations |
|---|---|---|
| `0fdca77`, release build | One | 2 of 619 |
| Debug build, load up to 70 | One | 4 of 620 |
| Debug build, load up to 160 | One | 5 of 529 |
| The same with `nice -15`, load up to 200 | One | 6 of 527 |
| Three runs, load up to 190 | One for each case | 0 of 534, 0 of 537, 0 of 534 |

**A wrong guess.** I ran the cases with `nice -15` to imitate an idle machine, and more of them failed. With `sched_autogroup_enabled`, Linux divides the CPU between sessions first, and `nice` counts only within one. All cases together had the share of one compiler, and a case with hundreds of threads could starve the others. The runner now starts a session for each case. The last row also has most of the changes below, so it does not isolate that gain.

| Case | Cause | Change |
|---|---|---|
| `stopping_router_rejects_pings` | It calibrated a transaction of 25 s under load, which then ended after 3 s | Its statements compare the clock with a deadline |
| `websocket_concurrent_transactions_deadlock` | The first COMMIT is behind 160 MB of requests, which took more than the idle timeout of 5 s | `--transaction-idle-timeout 20s`. `2c31e40`, which has the bug, still fails it with 0 commits |
| `clients/statement_timeout_reported_after_commit` | By reading: one slow calibration sample shortens the statement below its timeout | The minimum of three samples |
| `write_commits_after_key_retirement` | By reading: on a fast CPU its reads could end before the key's retirement | 30 reads in place of 10, and a client timeout of 300 s |
| `corrupt_listings_hide_conflicting_server --old` | The only failure of a fourth run, and the runner's fault: it merged standard error into the output, and a thread's traceback followed the result line | The runner reads the result from standard output alone |
| Six expected failures | Their triggers are races. Three passed in some run, and the others I judged by reading | `intermittent`, with the reason. Each must still pass or fail with its symptom |

## Smallest known margins

| Case | Limit | Measured |
|---|---|---|
| `cold_start_under_read_limit_never_recovers` | 120 s | 80 to 110 s, usually 100 s, in both profiles. The store's rate limit sets it |
| `occasional_slow_down_starves_fill` | 90 s | 20 to 42 s. It failed in two starved runs |
| `bucket_lags_after_owner_and_standby_die` | 12 s | 10.0 s, set by a timer |
| `peer_resets_in_store_outage` | No error | One read failed in one starved run, 44 ms after it was sent, with the error of a log probe that had begun 10 s earlier |

Three clean runs bound the rate of failed runs only loosely. `tests/cases/run NAME --repeat 20` tests one suspect.
