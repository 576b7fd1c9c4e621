# Bug 90: `import` refused valid sources, and repeated its first upload

- **Found by:** a model-run check of SQL, the store's specification and migration.
- **Cases:** `tests/cases/migration/import_refuses_math_functions.py`,
  `tests/cases/migration/folder_marker_fails_bulk_import.py`,
  `tests/cases/migration/interrupted_first_upload_restarts.py`.
- **Symptom:** a generated column with `ln()` or a directory marker failed the import. An interrupted first
  upload began again.
- **Cause:** `quick_check` ran without the servers' functions. `object_store` strips a marker's slash, so keys
  seemed to descend. The first checkpoint followed the whole first layer.
- **Fix:** the check registers the functions, and a listing skips such a marker. A checkpoint grows the
  pending database in up to 4 parts of at least 32 MiB. Reusing stored segments was rejected: one changed page
  shifts all later bytes of a layer.
- **Tests:** `import::schema_that_needs_an_extension_is_refused_with_its_name`,
  `migration::directory_marker_does_not_fail_the_listing_of_replicas`,
  `migration::interrupted_first_upload_is_continued`.
- **Cost:** a large tenant that came by a cutover starts with up to 3 more layers, until its first snapshot.
  An interruption repeats up to a quarter of the upload.
