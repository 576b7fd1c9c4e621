# Bug 164: a process that was slow to start replaced the log mark of a later one

- **Found by:** a model-run check of [suspects](../suspects-groups.md), in a cluster in one process. It was not run on separate processes.
- **Symptom:** a process stalled in its start, and a second one with its `--node-id` took it for dead and joined. The first then replaced the second's mark. By reading, the second wrote no more marks, and after a restart its intact write-ahead log could count as lost.
- **Cause:** a first write of the mark that lost its compare-and-swap took the other mark for a delayed write of an earlier process, and tried again.
- **Fix:** a process reads the mark before it registers. Its first write replaces only a mark of the process that it found there; otherwise the start fails.
- **Test:** `process_that_was_slow_to_start_does_not_replace_the_mark_of_a_later_one`.
- **Cost:** one more sequential GET in a start. A start also fails, and has to be repeated, if the first mark of a process that was killed in its own start lands during it.
