# Checks that can fail

## Problem

The last independent check of `0059abb1` found no loss or wrong answer, and later checks of the same code found dozens. The fault harness excused 12 kinds of error on any tenant until 11 s after any fault, and `cargo test` skipped even that. No check in CI ran the drivers on delayed links, or schema changes on reused connections.

## What each check finds in `0059abb1`

Each ran unchanged programs of that release, with its drivers and proxy, on 32 cores at load averages of 60 to 150. A run reports its first differences only, so frequent bugs hide rare ones. The column "Removed" names what a scratch copy of the check omitted for that reason. A difference was matched to a bug by its symptom and the statements before it.

### `tests/cases/sql/differential_check.py`

All three cases of CI fail on `0059abb1`.

| Bug | Symptom | Removed | Found in |
|---|---|---|---|
| 323 | A statement after a no-break space runs | | 2 of CI's 3 cases |
| 295 | An old plan after `ANALYZE` | | 1 of 4 tenants, in an earlier form |
| 289 or 290 | An R-Tree finds no row, or returns `SQLITE_MISUSE` | No-break spaces and plans | 6 of CI's 12 tenants |
| 291 | FTS5 ignores its stored `rank` | The same | 1 of those 12 |
| 287 | Wrong columns after a failed `DROP COLUMN` | The same | 1 of 12 other tenants, in an earlier form, and none of CI's |
| 285, 286, 288, 292 | | The same | **Not found** in about 100 tenants |

Bugs 285 and 288 need a run to end at one read of the statistics, while the table's pages are cached. Bug 286 needs overlapping commits, and 292 invalid arguments; the check sends neither. Their cases and the search in `crates/pagefill-sqlite/tests/faults` remain their tests.

The searches from which the check derives had found none of these in 65,000 statements. It differs in staying with one subject for 20 steps, in streams that keep their connections, in a slow query before the statements of an abandoned request, and in 100 more analyzed tables.

### `tests/cases/replication/delayed_history_check.py`

With Knex, all 9 runs failed on `0059abb1`. The other rows have three rounds of one fault (`--faults`), without Knex.

| Bug | Symptom | Fault | Found in |
|---|---|---|---|
| 300 | Knex's unknown write commits after a read | Each of four | Each of the 5 runs that named the late write |
| 298 | So does a late copy of a script with a schema change | `delay_gateway` | 2 of 2 |
| 299 | So does such a script that is running | `refuse_gateway` | 1 of 2 |
| 313 | The proxy commits after a failed request | `refuse_gateway` | 1 of 1, 7 times |
| 296 | A committed write gets `UNAVAILABLE` | `stall_owner_links` | **0 of 2** |

Bug 296 has a window of one round trip, and its own case passes a third of its runs or more. Bug 297 needs one exact order of store responses, and 309 over 2,048 commits between a client's writes. The check was not expected to find those two.

Two first forms missed their bugs. A gateway that recovers before it delivers the late copy lets the settlement through, which fences that copy. And a `COMMIT` that follows a refused request at once is refused too.

### The fault harness

[Its README](../tools/pagefill-faults/README.md#errors) has the new rules. They found **no bug** of `0059abb1` in 100 faults with `--busy-machine` and idle closures after 1 s. With `--statement-timeout 2ms` as a planted bug and `--busy-machine`, the old harness passed with 8 `SQLITE_INTERRUPT`, and the new one reported each of its 6.

| Option for a busy machine | Verdict |
|---|---|
| Skip the check, as before | It cannot fail |
| Excuse a takeover only beside a measured stall | One server's stall of 45 ms is not visible in another process, so CI would fail by chance |
| A longer `--takeover-timeout` | It changes the system under test |
| Always excuse the errors of a takeover, and `OVERLOADED` | Chosen. Every other error still needs its own kind of fault |

An `OVERLOADED` after 8 s is a timeout of the write lock, and needs a fault on a busy machine too. But `cargo test` cannot detect a needless takeover. The long form without `--busy-machine` can. At a load average of 70 it reported two `STREAM_EXPIRED` in 120 faults, at the kill of a server that was not that tenant's owner 1 s earlier. It has not run on an idle machine.

The first rules allowed `OUTCOME_UNKNOWN` only for a request that commits. A server also returns it for a statement inside a transaction, which the manual allows. A driver may not.

## Cost and stability

The four cases use about 200 s of CPU, and run beside the others. Under that load the history check passed 12 of 12 runs, and 2 of 2 of an earlier form with both on one core. The comparison passed 15 of 15, and the three fault runs of `cargo test` 13 times each.

After the fix of [bug 388](bugs/388-abandoned-write-stalls-other-clients.md), 1 of 12 further runs of the history check failed: a script that had reached its timeout got `SQLITE_INTERRUPT`, since its settlement cancels it. It was not applied. Both history checks accepted that error for a while. They refuse it again, since a cancelled request that has committed nothing now fails whole, with `UNAVAILABLE`.

## What the checkers had been changed to accept

| Accepted | Now |
|---|---|
| A write in the next tenant of its name | Refused again, with the fix of [bug 303](bugs/303-write-runs-in-next-tenant.md) |
| No old copy of an unmarked log in the simulation | One host gets any, with the fix of [bug 343](bugs/343-old-disk-copy-hides-commits.md). Two are outside the assumptions |
| `KEYS_UNAVAILABLE` and `STREAM_STATE_DISCARDED` in an upgrade | Refused again |
| A stalled file's `SQLITE_INTERRUPT` at any time | Refused again. A stalled disk now gives `SQLITE_IOERR` |
| A read after a failover that waits for the store, on real processes | Still accepted. A vote that takes over 25 ms falls back to the bucket by design, and CI cannot exclude that. Virtual time requires the answer |

## Second reading of edited tests

| Test | Finding | Action |
|---|---|---|
| `run_ahead/prediction.rs` | It omits the statement that races with its prediction. Two tests could then pass with no page missing | They require a store read |
| `run_ahead/first_round.rs` | The counts are still exact. It no longer passes through the store's scheduler, which is not its subject | None |
| The simulation's `attribution.rs` | A late `UnshippedTail` or missed deadline passes only if the audit finds that tenant's tail lost before the request | None |
| The schema version in the black-box tests | **Weaker:** a range, which also allowed bug 295 | Exact again |
| The case of bug 305 | **Weaker:** the key hid the reset, so Eloquent saw no error | `--proxy --unknown` gives it `OUTCOME_UNKNOWN`, and fails if it reconnects, as with `0059abb1` |
| `test_transfers.py` | **Weaker:** native drivers now repeat in every mode, but could still report an unknown outcome | They may not. The history check has their unknown outcomes. The allowance of bug 469 is the manual's, and has planted violations |
| A takeover past a stale record | **Weaker:** only with `accept-data-loss` | A second test has two logs and no operator |
| A key that is too old | **Lost:** the key is now found in the log | `timed_key_from_before_the_retained_log_never_runs_again` |
| `upload_beyond_the_backlog_limit_…` | **Weaker:** with two transactions of 70 MB, it passed without the fix of bug 239 | An unshipped commit and one of 132 MB exceed the limit together. It fails without that fix |
| The case of bug 212 with `--cursor` | **Weaker:** by reading, its last write no longer reaches the disk under the write lock | `stalled_temporary_file.rs` waits until a cursor stalls. That found [bug 541](bugs/541-failed-cursor-keeps-write-lock.md) |
| `slow_server_refuses_although_its_queue_is_short` | Its 2 s are the manual's, but the delay had no bound for 1.8 s | Each period has one, down to 120 ms |
| Two tests of bug 88 | The same assertions, after 120 s of virtual time in place of 4 s or none | 15 s, for the store client's timeout of 10 s |
| The case of bug 480 | Stricter for the other tenants' p99. It no longer counted a read that failed before the fault | It does again |
| The case of bug 398's decoding | **Weaker:** CI skips it, so no test there covers Python's heartbeats during a conversion | None: its timeout of 1 s would fail by chance |
| `lateness.rs`, and bug 184's expected failure | The counts and the message are still exact. Bug 480's test fails without its fix | None |

## The model check

Its servers of `0fdca77` are deleted. One walk in eight has a drained member that writes no log (bug 432), with the planted bug `DrainedServerPersists`; 300,000 walks passed. The planted bug `SilenceAnswers` is first found at seed 56,365 of 100,000, and one other order of the random draws missed it.

`RecordLogEnd` and the verifier of bug 297 are not modelled. Both are outside the state machine, and the model has neither lost records nor values, so it would check only its own copy of those rules.
