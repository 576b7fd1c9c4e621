# Bug 151: a copied fork could appear after its origin had released its layers

- **Found by:** a model-run reading of `copy`. It was reproduced in the storage tests, not on separate processes.
- **Symptom:** the store applied a fork's manifest after its round had failed. The origin had released the fork's
  pin by then, so a recovered cluster deleted layers that the fork lists.
- **Cause:** the tombstone that reserves a name in the copy has the first epoch of the name's first tenant, and no
  layers. That counted as proof that the fork was deleted.
- **Fix:** before a tombstone that `copy` may have written releases a pin, the collection writes it again, which
  fences the PUT. The next round pins the layers again.
- **Tests:** `copy_faults::late_manifest_of_a_fork_is_refused_once_its_pin_is_released`.
- **Cost:** a GET and a PUT for each such pin in a collection.
