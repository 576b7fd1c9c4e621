# Flaky tests

## Problem

CI failed on one test that passed on the development machine: `scan_of_50000_missing_pages_takes_hundreds_of_requests`, with "34816 pages took 38 requests". One run of a suite says little about a test that fails once in fifty, so the aim was to make such failures frequent, and then to find the cause of each.

## How to provoke a failure

| Condition | How | What it found |
|---|---|---|
| Busy | Builds beside the tests, at a load average of 100 to 260 on 32 cores | Little while the builds had a lower priority than the tests. At equal priority, the missing log record |
| Two cores | `taskset`, so the harness runs two tests at a time | Nothing of its own |
| Oversubscribed | `taskset` to 6 cores with `--test-threads 32` | The most: three of the first three runs failed |
| Stalls | SIGSTOP for 60 to 400 ms, for each process about every 0.7 to 10 s | Everything that assumed an unchanged owner |
| Slow disk | A preloaded library adds 5 to 55 ms to each sync, and 700 ms to one in 100 | Nothing of its own |

Use the oversubscribed run first. The stall injector has a false positive: its SIGCONT can thaw a server that the test has frozen meanwhile.

## Defects in the product

| Symptom | Cause | Fix |
|---|---|---|
| `run_limits.py`: `STREAM_EXPIRED` during a burst of 1,200 writes, in 4 of 9 runs | A probe waited for its ping, then read the peer's *latest* health and required no silence at all. With many waiters on a busy runtime, the next ping was often 4 ms overdue by then. So a healthy owner was deposed, whatever the timeout | The probe compares the silence with its threshold. 0 failures in the next 10 runs |
| `takeover_succeeds_against_an_owner_that_writes_flat_out`: `OUTCOME_UNKNOWN`, in 2 of 47 runs with stalls | Two ways into the backoff of 5 s, which outlasts 2,048 request ids. A successor named its silent predecessor as standby, and a standby was exempt from the backoff, so it retook the tenant across the same partition. And a candidate whose seal merely lost counted as a deposed owner | A deposed server backs off until its successor has reached it or a ping has failed. A candidate that never owned does not. In virtual time its write takes 1.8 s; with only the first change it took 3.3 s |
| `standby_without_the_store_does_not_block_a_failover`: no write for 60 s, in 2 of 3 oversubscribed runs | Inferred from the logs and the code: a `Join` is dropped after 400 ms, and no other message made its sender a member. A standby that then lost the store knew no live peer to compare itself with, so it never declared itself cut off | `60e25ca` makes every verified sender a member. A test in virtual time now covers the lost `Join` |
| `node_id_of_a_live_server_is_refused…`, in every run after `60e25ca` | The refused duplicate's `Leave` made it a verified sender, whose record replaced that of the running server | Only a `Join` replaces a record |
| `log_is_read_and_sealed_while_every_request_outlasts…`, in every run for a while | A new limit on queueing behind a slow store failed a log probe's reads. The change was tested without the storage suite | Fixed in the store client |
| `persistent_throttling_fails_with_its_cause…`: the error said "no reply", once with stalls | A late attempt overwrote the outage's real cause | Already fixed by the work on store overload |

**A wrong guess.** I first took the failover in `run_limits.py` for a real stall of 45 ms, which moves a tenant by design, and added `--takeover-timeout`. The test failed twice more with a timeout of 3 s, and only that led to the probe. Our checks had missed it because in virtual time a woken task runs before the clock moves, so the simulation cannot read a value late. The option stays, as real stalls move tenants too.

## Defects in tests

| Test | Cause | Replacement |
|---|---|---|
| `scan_of_50000_missing_pages…` | I expected a fill that ran before its pause. But 34,816 is a round number in binary, like a count of whole batches. A fetched page is staged in memory and counts as missing until a background task writes it. On a busy machine the status showed 37,888 pages right after the scan, and 54,994 after a checkpoint | It counts after a checkpoint, and requires 50,000 pages in place of 40,000 |
| `missing_middle_change_file_is_an_error…` | A new owner compacts its tail after 0.5 to 1.5 s. If that fell between the writes and the kill, the deleted record was redundant, and `verify` was right to accept the log | Manifest writes fail until the record is deleted and checked |
| `cold_queries_through_divided_…` | The first read leads to an owner. Twelve reads took 6 s, and its fill of 8 MB/s ended first | The fill runs at 0.05 MB/s until the final comparison, so more reads are cold |
| `usage_survives_handover_shutdown_and_crash` | A stall moved the tenant, and a request in flight counted twice, as documented | `--takeover-timeout 3s`. The counts stay exact; bounds that widen with each takeover would have been weaker |
| Other tests that need their owner and only ever kill servers | The same by inspection: a move ends transactions and a pause of the fill | The same option, in the differential, file format, backup chain, fill, client and status page tests. Tests with freezes or partitions between servers keep the default |
| Ports of the Python tests | Ephemeral ports were released before the servers bound them. Of 20,000 other binds, 25 took one of a cluster's 7 ports | A bound socket that does not listen reserves each port: 0 of 20,000 |
| Ports of the Rust tests | A port was probed by listening. A child that another thread is spawning holds a copy until `exec`: 660 of 128,757 probes beside two spawning threads, 4 of them for 10 ms or more | The probe does not listen |

Neither port race was seen in a test. One run failed because its stand-in store received a stray SIGTERM, which looked like an outage; a deployment now reports such an exit.

`memory_of_an_open_tenant_does_not_follow_its_page_count` failed about one run in four. Its growth included the fills' shared buffers, about 70 MB, whenever the first fill began after the warm-up, and the allocator's freed memory. `2c31e40` grew by 98 to 190 MiB against a limit of 195. The test now waits for the first fill and makes the allocator purge at once. Growth is 56 to 83 MiB in 8 runs, and the limit is lower by the same 73 MiB: 5 bytes for each page, not 8.

## Tallies

Failed runs / runs of a whole suite, over all conditions. "After" is from `82ae426`, which has every fix, to `85beed4`.

| Suite | Before and during the fixes | After | Conditions after |
|---|---|---|---|
| `black_box` | 6 / 35 | 0 / 23 | 16 oversubscribed, 4 on two cores, 3 with stalls |
| `cli` | 12 / 40 | 0 / 27 | 17 oversubscribed, 5 on two cores, 3 with stalls, 2 busy |
| Simulation | 0 / 1 | 0 / 3 | Busy, one on two cores |
| Other Rust test binaries, in sum | 8 / 1,032 | 0 / 1,796 | Mostly the cluster's tests in virtual time; each once on two cores |
| `run_limits.py` | 4 / 13 | 0 / 5 | Stalls |
| Other client scripts, each | 0 / 13 or 14 | 0 / 5 | Stalls |
| Status page | 0 / 16 | 0 / 5 | Stalls |
| `.ci/run` | | 0 / 2 | Busy: 9 min 25 s and 8 min 20 s, with dependencies built |

Ten of the `cli` failures and six of the others are the two deterministic regressions. One `cli` failure, of a frozen server that answered, I attribute to the stall injector. With no failure in 23 runs, the rate of `black_box` under these conditions is below 12% with 95% confidence, so the runs support the fixes and prove little more.

## A witness that stalls at the owner's death

`commit_in_doubt_holds_back_only_the_reads_that_depend_on_it` failed once at a load average of 70, and passed 31 other runs. A witness that does not promise within 100 ms is revoked. Since [bug 33](bugs/033-unknown-outcome-lands-late.md)'s fix, a read then needs the successor's seal, and the test lets no log write through. On real processes, a witness paused for 60 ms let the read pass, and one paused for 200 ms gave the same error. The answer is now required in virtual time, by `lost_owners_commit_in_doubt_holds_back_only_the_reads_that_depend_on_it`, which fails if the owner allows no reads beside a commit in doubt. The test on real processes still refuses a wrong answer.

## A partition rule that also dropped client connections

`late_restore_discards_later_writes.py --delete` once got no response within 60 s, and passed 26 other runs of that build. Its rule selected peer connections by destination address and source port alone, and the kernel gives the same source port to connections with other destination ports. Without the product, such a rule for 30 ports dropped 12 of 5,000 client connections, and none once it named port 8081. All four such rules now name it. The failed run kept no logs, so this is its likely cause, not a proven one.

## A count of reads that depended on their order

`the_key_of_a_placeholder_row_causes_no_scan_of_a_local_index_leaf` failed in 3 of 360 runs, always with 5 reads in place of 4 for its first update. That update only makes the index leaf local, and by reading, a pass of run-ahead between two arrivals guesses one more page. It is now set-up, and three later updates have the limit of 4.

## A frozen server that still answered

`transaction_continues_with_its_settings_savepoints_and_counters` failed in 3 of 32 runs at a load average of 90, and `client_of_one_seed_calls_the_owner_and_outlives_both` in 2 to 7 of 32. I suspected a second failover, but the logs of three failed runs had one takeover each, after the freeze. SIGSTOP stops a process only once the thread that receives it is scheduled, so its other threads could finish the transaction, and the temporary table was then rightly lost. `Server::freeze` now waits for the stop.

## A race that the stand-in did not always open

`startup_check_refuses_conditional_writes_that_are_not_atomic` twice missed the first race, and refused the store in the second with another message. The stand-in's `check_then_write` writes at a random time within the request's latency, so as early as 5 ms after the check. Only the first writer has an open connection, so on a busy machine its write could precede every other check. A mock now holds that write until a second check has passed.

## What still depends on time

- `commit_without_bucket` and `lost_reply_keeps_the_epoch_and_open_transactions` fail if a stall changes the group between their last status and their write's end.
- A process that is stopped for 3 s loses its tenants in any test.
