# Bug 481: a panic left a server healthy to its peers, and without progress

- **Status:** fixed.
- **Found by:** a model-run review of the design, by reading. No input is known that panics.
- **Cause:** Tokio ends only the task that panics, and nothing restarted it. A timer or a batch of appends discarded a panic in a protocol step, and kept the machine without its remaining actions. The VFS turned a panic into a result code without recording it, so a statement that ignores that code could go on reading.
- **Fix:** `serve`, `proxy` and `store` log a panic and abort, unless it is contained. Only these contain one: a client's connection, a peer's request, a run of a pipeline, a run-ahead pass, the opening of a connection, and the blocking work that they await. A protocol step is fatal wherever it is called. A run that panics between its commit and its submission closes its tenant, as reads would wait for that commit. A panic in the VFS counts as a failed read.
- **Options:** `panic = "abort"` would let one statement end each server of its tenant in turn. Wrapping each `spawn` would leave the next one unguarded, so a task is fatal by default.
- **Tests:** `only_a_panic_outside_a_request_ends_the_process`, `panic_of_a_handler_is_contained`, `panic_in_a_read_is_recorded_as_an_error_of_the_file`. No test panics inside the state machine or between a commit and its submission.
- **Cost:** two writes of a thread-local flag for each poll of a handler and each call of the VFS. A panic that a tenant's data causes in a merge or a fill would end each server that takes the tenant.
