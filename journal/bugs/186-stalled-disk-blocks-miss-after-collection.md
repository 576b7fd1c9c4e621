# Bug 186: a stalled disk blocks a miss once its layer has been collected

- **Found by:** a model-run check of disks. It is a gap in the fix of bug 66.
- **Cases:** `tests/cases/local_disk/stalled_disk_blocks_miss_after_collection.py`.
- **Symptom:** a standby with a frozen file system took over. A read of a page whose layer had been merged and collected got no response until the disk resumed.
- **Cause:** the stalled write kept the volume's base on the old layers. `recover_from_collection` moved it with a checkpoint, which waited for the file's lock without a timeout.
- **Fix:** after 3 s without a finished write, the base moves without the file, as it does under memory pressure.
- **Test:** `stalled_write_blocks_no_miss_of_a_collected_layer` in `crates/pagefill-volume/tests/volume/lost_writes.rs`.
- **Cost:** such a miss waits 3 s. The abandoned checkpoint runs when the disk resumes, and can expire older readers then.
