# Bug 484: purging a tenant and then its only fork left every row in the bucket

- **Status:** fixed.
- **Found by:** a model-run check of the operator's tools.
- **Cases:** `tests/cases/backup/purge_of_last_fork_keeps_source_data.py`.
- **Symptom:** no tenant existed, and the source's snapshot stayed until the next sweep, about 10 minutes later.
- **Cause:** a purge collected only its own name, and not the origins of its layers.
- **Fix:** `collect_origins` releases the pins of each origin whose tenant is deleted, and deletes the layers that
  nothing else keeps.
- **Tests:** `undo::purge_of_the_last_fork_deletes_the_layers_of_its_purged_origins`.
- **Cost and limits:** one GET for each origin, and a collection of each deleted one. If that collection fails, so does
  the purge. Its repeat no longer knows the origins, so their layers stay until the next sweep.
