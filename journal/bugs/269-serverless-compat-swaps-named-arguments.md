# Bug 269: `@tursodatabase/serverless/compat` binds named arguments by index

- **Status:** closed, because the driver is [refused](../refused-drivers.md). The workarounds and cases below that served only that driver are deleted.
- **Found by:** a model-run check of the clients.
- **Case:** `tests/cases/clients/serverless_compat_swaps_named_arguments.py`, as an expected failure.
- **Symptom:** `UPDATE stock SET quantity = :quantity WHERE id = :id` with `{id: 1, quantity: 2}` sets the quantity of row 2 to 1.
- **Cause:** `execute()` of version 1.4.1 sends `Object.values(args)` as positional arguments.
- **Proof:** the case records the requests with a proxy. With their headers, they equal those of a correct program that passes `{quantity: 1, id: 2}`.
- **Rejected:** to refuse positional arguments for two or more named parameters in that driver's cursors. That would fail every program whose keys are in the parameters' order, or that passes an array, as SQLite allows. The driver's main entry point sends the same cursors.
- **Advice:** pass an array, or use `batch()`, which sends the names, as the case's control shows.
