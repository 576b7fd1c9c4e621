# Bug 23: an interrupted cutover activated its tenant after the undo

- **Found by:** a model-run check of migration.
- **Cases:** `tests/cases/migration/interrupted_cutover_activates_after_undo.py`.
- **Symptom:** the store applied a stalled manifest write after `cutover --undo`; both sides accepted writes,
  and `--all --cutover` skipped the tenant.
- **Cause:** a signal dropped the activation in flight, and the undo knew nothing of it.
- **Fix:** an import that ends with an unknown outcome replaces its nonce in the manifest, which fails the
  stalled compare-and-swap and keeps the checkpoint. That alone covers neither SIGKILL nor a store that still
  stalls, so `import --cutover` first records the activation in the source, and `cutover --undo` cancels what
  is recorded or refuses. `--all --cutover` fails for an existing tenant with an unfenced source.
- **Tests:** `migration::undo_cancels_the_activation_of_a_killed_import`,
  `migration::follower_settles_or_reports_an_activation_with_an_unknown_outcome`. The case now waits for the
  marker table, and reconnects after the undo.
- **Cost:** one more local commit in the pause. After such an interruption the undo needs the store, or
  `--force`.

## A follower that is killed

- **Case:** `tests/cases/migration/killed_follower_activates_after_undo.py`, also with `--unchecked`.
- **Tried:** an announcement in the manifest that made readers fail. It did not stop an operator who skipped the
  check, and caused bug 159.
- **Fix:** nothing flows from a follower to the source, so the two need a place that both can write. A follower claims
  the cutover's id in `cutovers/ID` before it activates. The undo marks that record as undone, which refuses later
  claims, then cancels each claim's activation, and refuses if a claim's tenant exists. The claims name the tenants,
  so the undo needs only `--store`, also for many files. The source lists the id of each repeated cutover.
- **Tests:** `migration::undo_cancels_the_activation_of_a_follower`, `cutover_refuses_writes_until_it_is_undone`.
  The earlier program rejects their `--store`; the case with `--unchecked` showed its loss.
- **Cost:** the released `cutover --undo FILE` fails without a store, and the tenant must be deleted first. One more
  PUT in the pause, and one small object for each cutover, which stays.
- **Limit:** an undo that is given another cluster's store cancels nothing.
