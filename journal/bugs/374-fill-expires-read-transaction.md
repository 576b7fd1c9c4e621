# Bug 374: the fill expires read transactions when a change file is collected

- **Status:** fixed.
- **Found by:** a model-run check of missing pages.
- **Case:** `tests/cases/sql/fill_expires_read_transaction.py`.
- **Symptom:** a read transaction that needed nothing deleted got `STREAM_EXPIRED`.
- **Cause:** the fill keeps its plan across merges, and its recovery from a deleted layer always moves the base. The working set's did the same.
- **Fix:** background work never moves the base. The fill plans again, without the replaced layers that a reader keeps in the base. A query's miss moves the base only if that still has all of those layers.
- **Test:** `fill_that_meets_a_collected_layer_expires_no_reader` in `crates/pagefill-volume/tests/volume/fill.rs`.
- **Cost:** the pages of such a layer stay absent until that reader ends.
