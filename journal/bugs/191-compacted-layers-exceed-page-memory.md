# Bug 191: on a stalled disk, compacted layers count toward no memory limit

- **Found by:** a model-run check of disks.
- **Symptom:** with a frozen file system and incompressible commits, memory grew to about 1,720 MiB at a `--page-memory` of 1 GiB.
- **Cause:** each durable state that waits for its checkpoint holds its layers, and a small commit's layer holds its pages. Compaction ended their charge as a tail, but did not free them. A long reader holds such states too.
- **Fix:** a layer that leaves the stack counts toward the changes until a checkpoint passes the last state that has it. The case's peak is 993 MiB. The base's own layers, which include at most one tail, are not counted.
- **Test:** `compacted_commit_layers_that_a_stalled_disk_retains_count_toward_the_budget` in `crates/pagefill-volume/tests/volume/resources.rs`.
- **Case:** `tests/cases/local_disk/stalled_disk_exceeds_page_memory.py`.
- **Cost:** with incompressible commits, the limits on changes apply after as little as half as many commits: writers wait, and long readers' pages are copied, that much sooner. Each new log head compares two lists of layers; its time was not measured.
