# Bug 474: a directory marker with a comma in `nodes/` blocks a server's start

- **Status:** fixed. No release had it.
- **Found by:** a model-run check of the fixes of bugs 285 to 468.
- **Case:** `tests/cases/object_store/directory_marker_blocks_server_start.py`.
- **Cause:** the listing drops the final slash, so the key names no object and counts as corrupt. Since `0d83f04b` a server does not start on a corrupt listing. That fix stays, as the server could otherwise miss a running one with its node id.
- **Fix:** a key that names no object is listed as a prefix. The store returns a directory marker as that listing's first key, and nothing for a corrupt key, even one whose last byte became a slash.
- **Cost:** one GET and one listing for each such marker, in each listing of the servers.
