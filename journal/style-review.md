# Simplifying the source without changing behaviour

## The problem

The crates were written in parallel and then patched after fault runs. The review read all of `cluster`, `sqlite`, `volume`, `storage`, `format` and `store`. The other crates were only searched: for repeated runs of six lines, functions over 70 lines, lines over 100 columns, public items with no caller, dependencies with no use, and informal words.

## What the searches found

| Search | Result | Action |
|---|---|---|
| Repeated runs | 67 pairs, of which 59 match by shape alone (imports, constants, FFI stubs) | Merged the write of pages in checkpoint and flush; shortened the read without a lock |
| Repeats found only by reading | The redirect before a read and before an acquire; the error for a page in no layer; the end of a subtree read | One function each |
| Public items with no caller | None; three were public but used only in their crate | `Layout`, `is_index_local` and `get_head_txid` are private |
| Unused dependencies | `metrics` and `tracing` in `sqlite`; `proptest` in the workspace | Removed |
| Files over 450 lines in those six crates | `layer.rs` (572), `log.rs` (511), `execution.rs` (453) | The page index, the log head and the slow request log have their own files |
| Lines that rustfmt leaves alone | Long macro calls, attributes and strings. One such line can stop the formatting of the whole statement around it | Broken up in the product's code, except some string literals |

Wrong guess: the search reported `object_store` and `rusqlite` as unused in `volume`. Its tests include the support file of `storage` by path, and that uses both.

Failed once: the wait for durability was first extracted as a function of `&Outcome`. An outcome holds a SQLite connection, which is not `Sync`, so the request's future stopped being `Send`. It takes the txid and a flag instead.

## Names

| Before | After |
|---|---|
| `is_owner_wanted` | `is_owner_needed` |
| `STRAY_TIMEOUT`, `is_stray` | `IDLE_REPLICA_TIMEOUT`, `is_unused` |
| `has_news`, `last_news` | `is_upkeep_due`, `last_update_at` |
| `rival` | `conflicting_record` |
| `give_up_tenant` | `release_tenant` |
| `blame_object` | `report_corruption` |
| `EXPULSION_DELAY`, `SHUTDOWN_LINGER` | `MEMBER_EXPIRY_TIMEOUT`, `SHUTDOWN_DELAY` |
| `unforeseen_count` | `unpredicted_count` |
| `TURN_BYTES` | `QUANTUM_BYTES` |

`seal`, `depose`, `settle`, `upkeep` and `skeleton` stay. They are terms of the protocol, and some are in metric labels or the stored format. Methods such as `Log::seal` keep one word where the type supplies the noun.

## What was left, and why

- `execute_as_owner` and `route_to_owner` still exceed 70 lines. The order of their checks is the protocol: the lease is confirmed, the read runs, and only then is deposition checked. A stale read once came from that order, and one function shows it best.
- `Log::catch_up`, `seal` and `apply` stay in one file, because they share its invariants.
- The three socket listeners repeat seven lines. They are in crates that share no networking dependency, and a crate for seven lines would cost more.
- `PageNumber`, `Txid` and `Epoch` are aliases, not newtypes. Bitmaps and ranges take plain integers, so newtypes would add a conversion to most uses, in every crate.
- The model's transition functions are one `match` each, and are read as tables. The stand-in's `serve_request` (114 lines) sets the timing that every benchmark depends on, and was not touched.

## Checks

Clippy, the tests of the changed crates, and 500 simulated schedules passed after each of the two batches. The stored-format fixtures are unchanged.
