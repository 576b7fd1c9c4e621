# Bug 20: Rust `commit()` succeeded after a nested batch had rolled back half

- **Status:** closed, because the driver is [refused](../refused-drivers.md). The workarounds and cases below that served only that driver are deleted.
- **Found by:** a model-run check of the clients.
- **Cases:** `tests/cases/clients/rust_commit_succeeds_after_nested_batch.py`.
- **Symptom:** the debit was rolled back, the credit autocommitted, and `commit()` returned Ok.
- **Cause:** the batch's BEGIN failed, so its ROLLBACK and `close` ended the outer transaction. Without a
  baton, `commit()` sends nothing.
- **Fix:** the rule of bug 15 refuses the pipeline, whose first boundary is a BEGIN. The outer transaction
  stays open and commits whole.
- **Tests:** `close::pipeline_that_would_discard_an_earlier_transaction_leaves_it_open`.
- **Cost:** none.
