# Bug 234: the undo of `import --cutover` ignored a recovered cluster

- **Found by:** a model-run check of the fix of [bug 231](231-copy-omits-cutover-records.md).
- **Case:** `tests/cases/migration/direct_undo_ignores_recovered_store.py`.
- **Symptom:** after a recovery, and the tenant's deletion in the original cluster, `cutover --undo --store COPY` exits
  with 0. The source and the recovered tenant both accept writes.
- **Cause:** `Activation::cancel_for_undo` checked only the store that the source names.
- **Fix:** it also looks for the tenant in `--store`, if that is another store. Without `--store` it cannot know the copy.
- **Test:** `undo_of_a_direct_import_refuses_while_the_recovered_store_has_the_tenant`.
- **Cost:** the undo needs `--force`, or no `--store`, if that store is down, is still a copy, or has an unrelated tenant
  of the same name.

## A bucket of the same name at the default endpoint

- **Found by:** a model-run check of this fix.
- **Case:** `tests/cases/migration/undo_skips_default_endpoint.py`.
- **Cause:** an absent `--store-endpoint` counted as the import's, although it means `AWS_ENDPOINT_URL` or Amazon S3.
- **Fix:** the undo skips `--store` only if both options equal the import's.
- **Test:** `migration::undo_finds_the_tenant_in_a_bucket_of_the_same_name_at_the_default_endpoint`.
- **Cost:** an undo that passes the import's `--store` must pass its endpoint too.
