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
