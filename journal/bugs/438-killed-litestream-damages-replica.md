# Bug 438: `import --follow` refused a replica as damaged after a restart of Litestream

- **Status:** not a defect of pagefill. The refusal is right.
- **Found by:** a model-run check of the known bugs.
- **Symptom:** seen once, after an undo.
- **Reproduction:** one writer replaces random rows every millisecond. Litestream 0.5.10 is stopped, and restarted up to 2 s later. A new follower of `0059abb1` then reads the replica.

| Before the restart | Refused |
|---|---|
| A cutover, its undo and SIGTERM | 0 of 12 |
| A cutover, its undo and SIGKILL | 3 of 36 |
| SIGKILL alone | 9 of 88 |

- **Cause:** a killed Litestream can leave a replica that lacks commits, without any cutover. In the last 64 runs, `litestream restore` gave no usable database for the 7 refused replicas, and the source's rows for the 57 others.
- **Remedy:** the error names `import --cutover`, which needs no replica. `migration::replica_that_lacks_pages_is_refused_with_the_remedy` checks it.
