# Bug 228: `import --all` omitted replicas of Litestream 0.3

- **Found by:** a model-run check of migration.
- **Symptom:** with one replica of 0.5 and one in the layout of 0.3 below an `s3://` prefix, it imported the first,
  never named the second, and exited with 0. In a directory it warned, and exited with 0.
- **Cause:** the listing kept only the prefixes of LTX files.
- **Fix:** a name with `generations/` and no LTX file is a failed tenant, unless that tenant exists. It gets only a
  warning if its name is invalid or that of another source. Any other name in a bucket gets a warning, as in a
  directory.
- **Tests:** `migration::import_of_all_sources_fails_for_a_replica_of_litestream_0_3`.
- **Cost:** an abandoned replica of 0.3 makes the exit status 1.
