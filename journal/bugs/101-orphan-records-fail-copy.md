# Bug 101: records without a manifest failed every `copy` and `verify --all`

- **Found by:** a model-run check of the changes to `copy`.
- **Cases:** `tests/cases/backup/orphan_records_fail_every_copy.py`.

## Symptom

In a cluster that was recovered from an interrupted copy of `2c31e40`, both commands always exited with 1.

## Cause

The fix of [bug 28](028-late-delete-unlists-tenant.md) found such a name by its objects, and its missing manifest counted as a loss.

## Fix

A name that neither listing has counts only if it has a manifest. A listed name without one is still an error.

## Tests

`crates/pagefill-storage/tests/storage/copy_faults.rs`: `unlisted_records_without_a_manifest_are_no_tenant`.

## Cost

One more read in each round for every name whose tenant has expired. Such an orphaned name still cannot be created ([bug 75](075-interrupted-copy-blocks-name.md)) until its objects are deleted by hand, since it cannot be told from a lost manifest.

## A creation over orphan records

A model-run check of later fixes found that the case failed in 9 of 23 runs. A creation looked only for the name's first record, but the copier writes records concurrently. Without that record, the creation succeeded and gave an unusable tenant.

A creation now lists the name's log, and refuses if it finds any record but no manifest. That replaces one GET with one LIST. The tests are `import::creation_refuses_orphan_records_without_the_first_seal` and `tests/cases/backup/creation_over_orphan_records.py`.
