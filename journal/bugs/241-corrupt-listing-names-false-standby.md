# Bug 241: one flipped bit in a listing left a tenant without an owner

- **Found by:** a model-run check with the fault harness.
- **Cases:** `tests/cases/object_store/corrupt_listing_names_false_standby.py`. It also fails on `2c31e40`.
- **Symptom:** 12 s after a period of corrupt response bodies, a `bucket` tenant lost its owner. No server took
  over in four minutes, three of them without any fault, until all servers restarted. Nothing was lost.
- **Cause:** a server's identity is encoded in its record's key, and a listing has no checksum. The tenant's seal
  named the standby `servej-2`, with the incarnation and address of `server-2`. That process answered pings, so the
  others left the takeover to it, but it did not recognize itself as the standby.
- **A wrong guess:** the preceding faults had frozen that server while it was the owner. 352 faults of those kinds
  showed nothing. The seal in the kept bucket did.
- **Fix:** the key ends with a checksum, which earlier releases ignore. A record that fails it is left out of that
  listing, as a malformed one already was. Comparing with the id in the key's prefix would not have covered the rack.
- **Tests:** `membership::tests::key_with_a_flipped_bit_names_no_other_identity_for_its_process`.
- **Cost:** up to six more characters in each key.
- **Two gaps,** found by a model-run check of the fixes: a flipped length consumed the checksum, so the key passed as one of
  `2c31e40` (`object_store/length_flip_bypasses_checksum.py`), and `key reload` skipped a server whose record was left out
  (`authentication/key_reload_omits_corrupt_record.py`).
- **Their fix:** a key counts only if it is the exact encoding of its record, was verified earlier, or a GET finds it. That
  also tells a stray object from a corrupt key. After a corrupt key, known records that the listing lacks are read one by one.
  If they do not account for it in four listings, whatever needs every member fails. Registration repeats the listing for 15 s and then fails, as it
  could otherwise miss a duplicate node id or a running server of 0.1.0
  (`object_store/corrupt_listings_hide_conflicting_server.py`). Tests: `registry::tests`. It costs one GET for each
  new record of `2c31e40`, and one per listing for each stray key with a comma.
- **A third gap:** a corrupt key that is out of order or no valid path made `Store::list` return `Rejected`. A model-run check saw
  45 of 232 flips fail a list of tenants (`object_store/one_corrupt_listing_is_not_repeated.py`).
- **Its fix:** the store client requests any such listing up to four times. Test: `mock::malformed_listing_is_repeated`.
- **Limit:** servers of `2c31e40` neither write nor verify the checksum, so the fix is whole only after an upgrade.
