# Checks that had been weakened

Times are checked in simulated time, or outside `cargo test`, so that a busy machine fails no test.
A change of the product can change what a seed does.

| Check | Now | Result |
|---|---|---|
| Disk losses during a rebuild | The simulation's `group-rebuild` loses one or two members' disks under writes, and two more 7 s after their return. The fault harness has `wipe-members-in-turn` | Found [bug 163](bugs/163-idle-group-keeps-restarted-members.md); 2,000 seeds now pass. Before that fix, with the last losses 0 to 10 s after the return, 32 of 150 left a tenant unavailable, so the promise keeps "before the group is replaced" |
| Default `--takeover-timeout` | Every test in `tests/clients` has it | No failure from a takeover was seen, at load averages up to 38. The tests of usage, the status page and paused fills keep 3 s |
| Retry storms | At most 150 store requests for each open, and one burst in `cargo test` | 14 seeds of `open-burst` pass with up to 143. Some seeds exceeded it: [bug 184](bugs/184-throttled-retries-in-a-burst-of-opens.md). The real-process burst in `cargo test` still skips its restarts |
| Recovery times | 11 s after any faults, 2.7 s after lost servers, and 5.7, 10.7 or 11 s with one server cut off from the store. Cutoffs with descheduled threads keep 30 s. `pagefill-faults run` allows 11 s and 5.7 s | Found [bug 143](bugs/143-successor-names-two-lost-peers.md). 300 seeds of `store-cutoff` pass. Real processes recovered in at most 4.2 s |
| Unexplained errors | The simulation fails on an error of a request or command unless a fault that can cause it was active within 11 s. The fault harness always fails on `INTERNAL` and unlisted errors, and in its long form on errors between faults | None in 1,200 seeds. One of three real clusters had five, on a busy machine; the three that were printed were `STREAM_EXPIRED` |
| Model-check scenarios | All are back in `search` | At `replicated` no violation in `failover-read-lease` (6,144,583 states), `outsider-owner-read` (8,932,471) and `two-candidates` (11,964,305). Neither `revocation` finished in 30 minutes on one thread |
| Repetition until a pass | `accept-data-loss` has one attempt. A late commit excuses only a difference between the audited files | Passes. The black-box tests [set their state up once](#setups-that-were-repeated) |
| Two accepted errors | `SQLITE_FULL` needs an active disk fault, and an import is not repeated after `Superseded` | Passes in 1,200 seeds |

Seed 563 failed on `CURSOR_FAILED` under a disk fault. The checker was wrong: a large cursor waits in a
temporary file, and the manual lists that error. It now passes only for a large cursor under a disk fault.

In 2,500 later seeds, four failed:

| Failure | Cause |
|---|---|
| `accept-data-loss` failed | [Bug 183](bugs/183-idle-closure-ends-accept-data-loss.md) |
| The audit's own read of a tenant without any log counted as an unexplained error | The checker was wrong: that error lasts until an operator acts. It is now accepted there, and only there |
| An owner that could not write kept its tenant for 11.4 s, where 11 s are allowed | [Bug 197](bugs/197-slow-handover-without-store-writes.md) |
| Idle servers sent 5 store requests a second, where 4 are allowed | [Bug 198](bugs/198-fork-source-swept-for-ever.md) |

## Setups that were repeated

Five places repeated their setup up to five times. What a stall can prevent on real processes is now required in
virtual time, at the first attempt and with default timeouts, by `crates/pagefill-cluster/tests/short_faults.rs`.

| Test | On real processes | In virtual time |
|---|---|---|
| Two of a write behind a stalled commit | It may be refused only if the stall outlasted its wait of 1 s | It succeeds 900 ms before the stall ends |
| A lost reply keeps the epoch | Required, with `--takeover-timeout 3s` | Required |
| A commit without the bucket | Required, once a commit that is not in the bucket has shown a whole group | |
| A hot read needs no store | With `--takeover-timeout 3s`, some read is answered while the store is stalled, unless a member is revoked | The first is answered within 200 ms |

All four tests in virtual time failed on a build with three mutations: a wait of 500 ms behind a stall, a retry that
needs a later epoch, and an owner that allows no reads.

With the processes of four test runs on two cores, the first hot read went unanswered in 9 of 44 clusters, and no
member had been revoked. By reading, a vote that takes over 25 ms passes the read to a successor, whose seal needs
the store. With eight runs on two cores and the read repeated, 1 of 40 runs failed, in which a live owner was deposed;
with the longer timeout, 0 of 56. The other tests passed 15 runs on eight cores.

### Second reading

A model that had not written them read `edbe1f8`, `31313c5`, `3df2103` and `c27c844`. Only the second replaces checks.

| Change | Finding | Action |
|---|---|---|
| A write behind a stalled commit | On real processes it no longer has to succeed once. Virtual time requires that, with a sole and with a deposed owner | None |
| A lost reply | Stricter: the first attempt must keep the response, the transaction and the epoch. Virtual time has the default timeout | None |
| A commit without the bucket | It must succeed at the first attempt, but now goes to the owner. `loss_of_all_three_disks_is_reported_until_an_operator_accepts_it` still sends one through any server | None |
| A hot read | Weaker on real processes, where any revocation excuses it. That is not always met: 12 s of requests after a kill or a freeze of the owner stored none. Virtual time is stricter than the old test | None |
| The check of cutovers | It took any "does not exist" for an absent tenant, so also a lost layer of one whose import was killed | The message must name the tenant |
| The new kind of request, and the checksum's tests | They only add checks. A seed now sends other requests | None |

13 black-box tests, which include each changed one, passed all of 26 runs against `52ba01a`, at load averages of 70 to 250,
and `short_faults.rs` all of 60. By reading, a member that stalls for about 2 s can still fail the lost reply and the commit
without the bucket, since its replacement changes the epoch.

## New requests and faults

The fault harness also sends savepoints, `INSERT OR ROLLBACK`, a second `COMMIT` after a failed one and
abandoned transactions. Its long form sends commits of over 4 MiB; no run with that size is recorded. New faults
are `kill-owner-with-late-writes`, `outbound-partition` and `store-proxy-pages`. On `2c31e40` it finds bug 106
within 3 s. It has [WebSockets, tokens, `copy` and cutovers](fault-workloads.md#websockets-tokens-copy-and-cutovers), but does not check that a read settles an
unknown outcome.

With one batch in 40 at 1.5 MB, a server of three `replicated` tenants kept 677 MB for 60 s after the
faults, against a bound of 512 MiB. That is bug 185.

## Second reading of changed tests

A model that had not written these changes compared each with its earlier version.

| Change | Finding | Action |
|---|---|---|
| Bug 132's test allows three servers to end (`adcbe42`) | It still requires an exact count, and a new test requires success after two. The case was never edited. The product's bound is weaker by one server, which bug 132 records | The changelog still had the old bound, and is corrected |
| The test of a slow 0.1.0 server accepts either message (`4f15659`) | The refusal, the kept record and the absent cluster objects were still checked, but not that the error names the server. Which message comes depends on 1 s of timing | Each accepted message must name the server |
| The sleep in `follower_ignores_a_cutover_that_precedes_it` (`4f15659`) | It hid a cutover within one upload delay of the follower's start | `imports_reject_each_undone_cutover_whatever_the_clocks_say` has that round without a sleep. The sleep remains for an undo without a record, where [bug 22](bugs/022-follow-activates-undone-cutover.md) is open |
| `drain_ignores_unread_wal.py` (`4e2adf8`) | Only `--unmounted --control` changed, which had kept its trigger | None |
| The simulation allows `CURSOR_FAILED` (`c170ce5`) | Only for a large cursor within 11 s of a disk fault, and the history must show it as not applied. But `SQLITE_FULL` no longer needed a full disk | That condition is back. 300 seeds of `failing-disks` pass |
| The simulation's store cutoff (`c170ce5`) | Stricter, except with descheduled threads. There one transaction in 30 s sufficed, where three were required, and a late one could pass by outlasting the fault | Each host needs three again, and all must end within 30 s |
| `only_two_merges_that_use_the_disk_run_at_once` | Without the permit it fails, as all three merges end after 2 s | None |
| The write of `FuncDef` in `string_functions/pattern.rs` | Sound. Both prefixes, the flags and the three wildcard bytes match SQLite 3.55.0. The callback runs only for the connection's own definition or a statement's copy, never for a shared built-in one | SQLite's own write of those flags could disagree with the function; see [bug 182](bugs/182-like-pragma-after-rtree-write.md) |
| The cutover tests (`44c357b`) | A round with a fast clock needed a record in the store, and a second follower's fence was no longer checked | Both are back |
| The expiry of a long read (`7fe4aaa`) | Expiry under memory pressure lost its test | `expired_reads.rs` has it |
| Bug 33's case with `--unknown` (`757b619`) | It no longer reached `OUTCOME_UNKNOWN` | It does again, but also passes if the first read fails |
| `commit_in_doubt_holds_back_only_the_reads_that_depend_on_it` (`04b1a53`) | Weaker on real processes, where the read after the kill may go unanswered | A test in virtual time [requires it](flaky-tests.md) |
| Bug 190's case (`c4cba4f`) | It lacks its finder's bound of 70 layers. One run reached 131 | None: without disk space, large merges still stop |
| The simulation's `rebuild.rs` (`757b619`) | It waits 1 s for a whole group before its first loss. The checks for loss are unchanged | None |
| `limits.rs` (`c7299e9`) | It checks the second rollback's result, and no longer the first's | None |
| `replaced_owner_does_not_report_its_old_status` (`ba67008`) | As strict about an old status, and stricter in that a wrong `closed` now fails. It no longer requires an answer from the isolated server, which [bug 165](bugs/165-stale-status.md) records | None |
| `isolated_server_accepts_loss_of_live_group.py` (`ba67008`) | As strict: every server must still have all 20 rows. The command now ends at its status request. In one run the added call reached the server's own refusal, with 6 commits not yet in the bucket. On `2c31e40` that call alone lost rows in both of two runs | None |
| `list_shows_a_tenant_as_unconfirmed_until_its_unreachable_owner_has_stopped` (`f23f20e`) | As strict: `closed` and any confirmed state still fail. In place of the error it requires `unconfirmed`, the last owner and no txid, and also another tenant's status. Its checks after the crash and their timeouts are unchanged | None |
| `replaced_owner_does_not_list_its_old_status` (`f23f20e`) | The same faults, and the old state or txid still fails. The error had also excluded an old epoch and group, which were no longer checked | Both tests now require an empty epoch, standby, witness and page count |

Of 300 seeds each, `store-cutoff` 41 and `server-loss` 173 and 260 failed with and without those changes; see bugs 197 and 143.

## A file that the audit missed

One long fault run missed a file in `audit_tenant`, while the logs show a planned move. The audit takes `database_path` before its restore. After a drain that file remained for 20 s, and after 15 moves for balance for 95 s, which was as long as they were watched. But an owner that was paused, and whose successor had committed, renamed it to `pages.incomplete` within 0.2 s. That is the manual's rule for a file that is not whole, and the likely cause. The audit now compares the next owner's file if the first is gone and the epoch has changed.
