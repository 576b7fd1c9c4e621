# Bug 387: a disconnect from a migration failed all reads of the tenant

- **Status:** fixed.
- **Found by:** a model-run check of transactions.
- **Case:** `tests/cases/clients/disconnected_migration_blocks_all_reads.py`, also with `--silent-router`.
- **Symptom:** every request waited 15 s and got `UNAVAILABLE`, until the script ended. A frozen router did the same.
- **Cause:** a read settles a lost write, so it waits for one that has begun to commit. Nothing stopped such a request.
- **Fix:** once a request has waited 1 s for a write whose lease or deadline has ended, that write is cancelled as by an
  operator. Its commits stay, and its recorded response has an error for each other statement. The settlement protocol is
  unchanged: the write only ends sooner. A short script still runs to its end, and so does one that delays nobody.
- **Elsewhere:** the store check before a later commit of over 128 MiB (`admit_deferred_upload`) ignored every stop. It now
  shares the upload's.
- **Test:** `abandoned_script_that_waits_for_the_store_keeps_only_its_earlier_commit`.
- **Cost:** requests wait 1 s after a disconnect, and up to 7 s for a silent router. A shorter wait failed the case of bug 237.
  A router that freezes for that long ends the
  scripts that it has forwarded. Requests still wait for the upload of what a script has committed
  ([bug 551](551-abandoned-upload-blocks-reads.md)).
