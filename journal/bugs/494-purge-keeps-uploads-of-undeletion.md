# Bug 494: `purge` kept the uploads of an abandoned undeletion

- **Status:** fixed.
- **Found by:** a model-run reading of the purge.
- **Symptom:** a copy of the tenant's last commits, and its boot pack, stayed in the bucket for 24 hours after `purge`.
- **Cause:** they belong to the name's pending tenant, which a purge spared since it could be an import or a fork.
- **Fix:** an undeletion marks its reservation with the deleted tenant's txid before it uploads. A purge or sweep cancels a marked reservation whose tenant is no longer retained.
- **Test:** `undo::purge_deletes_the_uploads_of_an_abandoned_undeletion`.
- **Cost:** an undeletion takes up to four more round trips. `0059abb1` sets no mark.
