# Bug 23: an interrupted cutover activated its tenant after the undo

- **Found by:** a model-run check of migration.
- **Cases:** `tests/cases/migrate/interrupted_cutover_activates_after_undo.py`.
- **Symptom:** the store applied a stalled manifest write after `cutover --undo`; both sides accepted writes,
  and `--all --cutover` skipped the tenant.
- **Cause:** a signal dropped the activation in flight, and the undo knew nothing of it.
- **Fix:** an import that ends with an unknown outcome replaces its nonce in the manifest, which fails the
  stalled compare-and-swap and keeps the checkpoint. That alone covers neither SIGKILL nor a store that still
  stalls, so `import --cutover` first records the activation in the source, and `cutover --undo` cancels what
  is recorded or refuses. A follower cannot reach the source: it prints the unknown outcome, and running it
  again replaces the nonce. `--all --cutover` fails for an existing tenant with an unfenced source.
- **Tests:** `migration::undo_cancels_the_activation_of_a_killed_import`,
  `migration::follower_settles_or_reports_an_activation_with_an_unknown_outcome`. The case now waits for the
  marker table, and reconnects after the undo.
- **Cost:** one more local commit in the pause. After such an interruption the undo needs the store, or
  `--force`.

## A follower that is killed

- **Case:** `tests/cases/migrate/killed_follower_activates_after_undo.py`; with `--unchecked` an expected failure.
- **Fix:** the follower first announces the activation in the pending manifest, during its last upload. Readers
  then fail with the cause and the remedy. So a tenant that is reported absent after the follower has ended
  never appears. Servers of 2c31e40 ignore the announcement.
- **Tests:** `migration::tenant_is_not_reported_absent_while_a_killed_follower_may_activate_it`.
- **Cost:** one more read and write of the manifest.
- **Open:** `cutover --undo FILE` knows neither the store nor the tenant, and nothing flows from the follower to
  the source. It cannot refuse an operator who skips the check. Requiring the store's options would close this
  and the rest of bug 22, but would fail the released command in every use.
