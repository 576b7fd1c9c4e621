# Temporary files were read back unchecked

**Found by** a model-run check of pages and disks, and one of the same mistake in other places.

**Cases:** `tests/cases/local_disk/failed_scratch_write_uploads_zeroed_snapshot.py`, `tests/cases/local_disk/failed_temporary_write_corrupts_sql.py`, `tests/cases/local_disk/failed_temporary_write_uploads_zeroed_layer.py`.

**Symptom.** On a disk whose writeback fails, a snapshot, `VACUUM`, an index, a fork, a restore in place, `copy` or an import stored zeroed pages and reported success, and `verify` passed. A cursor or dump sent zeros, and a sort ended in SIGSEGV.

**Cause.** `write` succeeds before the writeback. If that fails and the kernel reclaims the cached pages, a read returns zeros or older bytes with no error. The encoder then gave those bytes valid checksums.

**Fix.** `VerifiedFile`, in the new crate `pagefill-scratch`, keeps a CRC-32C of every 4 KiB in memory and checks it on every read. A write to part of a block verifies the rest first. It holds:

| File | User |
|---|---|
| Merges, forks, restores, `copy`, empty tenants | `Image` |
| Sorts, temporary tables and their journals, `VACUUM` | `TemporaryFile` |
| Cursors and dumps, on the owner and on the client's server | `SpooledFile`, `CursorFile` |
| An import's copy, mirror and downloaded LTX files | `TemporaryDatabase`, `Replica::open_file` |

SQLite itself writes an import's copy and changes its mirror, so `TemporaryDatabase` is a second VFS. Verifying only the upload would not do: removing the fence reads pages and writes them back. The local copies of layer indexes already had checksums of their own.

An `fsync` before reading back was the other option. It would write every sort to the disk, and would not catch a flipped bit.

**The statement journal** was suspected too. That of the tenant's database never reaches a file, because SQLite keeps it in memory when `journal_mode` is `MEMORY`. That of temporary tables is a `TemporaryFile`. One test shows both.

**Tests:** the unit tests of `pagefill-scratch`, of `image.rs` and of `temporary_database.rs`; `crates/pagefill/tests/cli/temporary_files.rs`; `follower_whose_mirror_is_zeroed_creates_no_tenant`; `temporary_file_with_a_zeroed_page_is_not_uploaded`.

**Cost.** Memory of about 0.1% of a temporary file's size, also for the output of `restore`: 32 MB at 30 GB. One checksum for each 4 KiB that is written or read. With pages under 4 KiB, each write of a page also reads its block. A cursor whose file fails after the first byte ends in a broken download.
