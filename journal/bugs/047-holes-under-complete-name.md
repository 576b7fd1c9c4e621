# A crash left holes in `database.sqlite`

**Found by** a model-run check of pages and disks.

**Cases:** `tests/cases/local_disk/crash_leaves_holes_in_complete_file.py`.

**Symptom.** A server that was killed during the checkpoint of a large commit left a `database.sqlite` with 25,062 zeroed pages.

**Cause.** The file was renamed only when its base lacked pages. A checkpoint extended and overwrote it under the complete name.

**Fix.** Every change of the file passes through `LocalFile::begin_change`, which first renames it durably to `pages.incomplete`. A sync gives it the complete name only if nothing has changed since that sync began. Renaming only on growth would still have left half of a transaction under the complete name.

A tenant's `state` no longer follows the name: it stays `complete` while all pages are local. Its `database_path` is then always `database.sqlite`, so that a program can read the status, call `checkpoint` and open that path.

**Tests:** `file_is_named_incomplete_from_its_first_write_until_its_sync`, in `crates/pagefill-volume/tests/volume/lost_writes.rs`. The case polled the file's size by its name, which raced with the rename. It now polls a descriptor, and its control requires a whole `database.sqlite` after a checkpoint.

**Cost.** Up to two renames and one sync of a directory in 5 s for a tenant that writes. `database.sqlite` does not exist from a write until the next sync or `checkpoint`.
