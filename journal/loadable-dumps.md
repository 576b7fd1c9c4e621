# A dump that a tenant can load

## The problem

A dump copied each virtual table as the `sqlite3` shell does: a row in `sqlite_schema`, and then its shadow tables. A tenant refused that with `SQLITE_AUTH`, so the service could not load its own export. Defensive mode is the reason, and it must stay: a server runs many tenants in one process, and hand-made shadow tables are how FTS3's known memory errors were reached.

## Options

| Option | Result |
|---|---|
| Allow shadow writes while a table is created, and then run `integrity-check` | The check is C code on the attacker's bytes. Rejected |
| Validate or re-encode the shadow tables in Rust | A decoder and an encoder for two formats, with FTS5's tombstones and skip lists. Not built |
| Sign the shadow tables with the cluster key | Fails between clusters, which is what a dump is for. Not built |
| `INSERT` the rows, and `rebuild` external content | Exact for stored text and R-Trees, and chosen for them. `rebuild` changes the results of an index that is partial or holds transformed text, and nothing rebuilds a contentless one |
| Find text that the declared tokenizer maps to the index's tokens | Porter's stems are not fixed points (`agreed`, `agre`, `agr`), so it needs a search. Not built |
| Insert the tokens through a tokenizer that only splits, and then restore the declaration | Chosen for tables without stored text |

The chosen form lets SQLite write every index structure. The one privileged step replaces a `tokenize` argument, which leaves an index that differs from its text. A client can already get that with an ordinary `INSERT`.

FTS5 lists its tokens in `fts5vocab`. FTS4 has no such table, so the dump decodes its leaves; they are the tenant's own, and the decoder is safe Rust. An index without positions gets repeated tokens, because its sizes decide `bm25()`, and a later delete that makes a total negative is reported as corruption. The dump compares what it wrote with the index's own totals. If they differ, it copies the shadow tables as before, so it is exact or a tenant refuses it.

## What went wrong

The first loader put the statement's two expressions into the query that read the schema row. A `UNION ALL` in one of them supplied a false old definition, and the check then allowed any change of a full-text table's options. It was on main for half an hour, and in no release. The expressions are now evaluated alone; `statements_of_a_dump_can_only_change_a_tokenizer` has the attack.

## Figures

40,000 documents of 80 words, as a dump of 22 MB, with one run of a dev build on three local servers of a busy machine:

| Table | Dump | Load into a tenant |
|---|---|---|
| FTS5 with stored text | 0.8 s | 2.9 s |
| Contentless FTS5 | 7.9 s | 2.7 s |
| Contentless FTS4 | 6.0 s | 3.1 s |

Regrouping the index by document costs that factor of ten, so an index over 64 MiB is still copied. `full_text_table_gives_the_same_results_after_a_load` compares 51 declarations, with current and with stale content, in vocabulary, ranking and later deletes.
