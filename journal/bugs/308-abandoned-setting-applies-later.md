# Bug 308: an abandoned quota or revocation takes effect much later

- **Found by:** a model-run check of the design.
- **Case:** `tests/cases/administration/admin_disconnect_leaves_setting_unenforced.py`.
- **Symptom:** after a disconnect during `PATCH` or `revoke`, the status showed no change, and the change took effect at the next compaction.
- **Cause:** the server wrote the manifest and then announced it, in the HTTP connection's future. A disconnect or that server's crash dropped the announcement.
- **Fix:** before it writes, the server asks all others to watch the manifest. Each that has the tenant open reads it after 1, 3, 7 and up to 127 s. That covers a disconnect, a crash and a late PUT with one mechanism, which a spawned handler would not.
- **Test:** `revocation_takes_effect_soon_or_never_wherever_its_server_stops`.
- **Cost:** one more message to each server, and seven conditional GETs by each member of the group, for each change of a setting.
