# A long read failed under heavy writes, with an error that blamed the routing

**Found by** a model-run check of leads from reading the code.

**Cases:** `tests/cases/sql/long_read_never_ends_under_writes.py`. With `--complete` it accepts no error.

**Symptom.** Under heavy writes a dump failed with "no server took a request", and a read transaction with "idleness or a change of server".

**Cause.** A snapshot expired once the commits since its start filled half of `--page-memory`. The owner reported that as if it had stepped down, so the router repeated the read until its deadline.

**First fix.** The owner tells the two apart. It repeats a new stream's request for 10 s, since one large commit can expire a short read, and then fails it with the cause. The read still did not complete. The case had accepted only a dump, and was changed to accept that error too.

**Fix.** Before a checkpoint passes a reader, `replaced_pages.rs` copies the versions that the reader needs to a verified temporary file. All readers of a tenant share it, and each version is copied once. Stopping the writers instead would give that power to a read-only token. Merging versions in memory would still bound a read by the page memory.

**Missing and truncated pages.** Readers at first expired if a replaced page was not local, or if the database shrank by over 64 MiB (`tests/cases/sql/long_read_expires_when_database_shrinks.py`). A first fix fetched those pages before the checkpoint. Writers may be waiting for it, so the readers still expired after 3 s of fetching, or 5 s of copying truncated pages. Now the checkpoint records only the layer that holds such a version, and goes on. A background task fetches those versions into the file, first the one that a reader waits for. The `checkpoint` command passes the readers in the same way, and no longer expires them after 10 s.

**Limits.** Readers expire, with the cause, if the file exceeds `--max-temporary-size` or cannot be written, on a stalled disk, and if the store fails the read of a version or has collected its layer.

**The copy and other requests.** The copy holds its own volume's file lock and one of the server's 16 disk threads. Its test requires that a new read and another volume's checkpoint end meanwhile. The rest is by reading. Writers wait 15 s for page memory, so one copy delays them without failing them. An eviction from that volume waits for the copy, and so does its flush, on a second disk thread. Eight to 16 simultaneous copies could therefore delay other tenants' checkpoints by 5 s, and one that is over the memory budget would be skipped as on a stalled disk.

**Tests:** in pagefill-volume's `resources`, `overlapping_readers_outlast_commits_that_exceed_the_budget`, `reader_on_another_thread_sees_its_snapshot_during_checkpoints`, `reader_outlasts_a_large_truncation`, `readers_outlast_commits_that_replace_missing_pages`, `reader_outlasts_a_fetch_of_4_seconds_which_delays_no_checkpoint`, `reader_outlasts_a_copy_of_truncated_pages_that_takes_6_seconds`, `reader_outlasts_a_full_checkpoint` and `reader_expires_if_a_replaced_page_cannot_be_fetched`. The last one and `memory_pressure_expires_only_the_readers_that_cause_it` relied on the bug to expire a reader. They now stall the store until its reads fail, and keep their assertions. In pagefill-cluster's `backpressure`, `read_outlasts_commits_that_exceed_the_page_memory` and `read_transaction_outlasts_the_checkpoint_command`. `expired_reads` covers the expiry by memory pressure, the repetition and its 10 s limit.

**Cost.** A checkpoint that passes readers also reads and writes each version that they need. The file counts toward the tenant's temporary space, and its index is in memory. Truncated and spilled pages can delay that checkpoint, and writers that wait for page memory, by 5 s.

One client updated 40 MB in a loop for 30 s, beside four read transactions of 1.5 to 7.5 s, with 256 MiB of page memory. Each row is one run on a busy machine:

| Build | Read transactions | Updates | Median update |
|---|---|---|---|
| `e451a5a`, release profile | 76 expired | 92 | 0.22 s |
| Fixed, dev profile | 28 completed, with unchanged results and `quick_check` | 93 | 0.23 s |
| The same, with `--max-temporary-size 64MB` | 73 expired | 86 | 0.25 s |
| The same, without readers | | 91 | 0.24 s |

**Short readers.** A model-run check found that versions saved for ended readers stayed until the oldest reader ended, so short reads filled the file and expired a long one (`tests/cases/sql/short_reads_expire_long_read.py`). Each checkpoint that passes readers now frees every version that no open reader would find. The test is `version_of_an_ended_reader_is_freed_although_an_older_reader_is_open` in `replaced_pages.rs`.
