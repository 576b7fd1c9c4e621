# Bug 55: a server that missed a rotation accepted the retired key

- **Found by:** a model-run check of known issues.
- **Cases:** `tests/cases/authentication/retired_key_survives_on_one_server.py` (also `--scenario partition`).
- **Symptom:** a server with the old key file served that key's tokens if it started first or cut off, and
  locked out the servers with the new key.
- **Cause:** keys were compared only with peers that answered, and only at the start.
- **Fix:** `cluster/keys` in the bucket records which key follows which in a key file, and which are retired.
  A server retires the predecessors of its keys once no server that answers has them, so rotations by SIGHUP
  and by restart count too. Every server reads the record at its start and every 30 s, drops retired keys, and
  exits if none is left. Retiring whatever one server drops, or whatever was seen earlier, was rejected: one
  wrong key file would retire the right key.
- **Tests:** `credentials::retired_key_is_refused_on_a_server_that_starts_alone`.
- **Cost:** one GET for each server every 30 s. A retired key cannot be loaded again. A key that was replaced
  without ever sharing a file with its successor is not recorded.
- **The remaining 30 s:** a server that missed the rotation learns of it only from the bucket. Reading the record
  for each request would add a store round trip to every read. Refusing tokens while the record is stale would
  stop every tenant in a store outage. A shorter interval only narrows the window. None of these was built. A key
  that was retired before the record existed has left no trace from which a server could add it.
