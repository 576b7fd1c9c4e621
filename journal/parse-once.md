# Tokenizing a statement once

## The problem

Routing, the endpoint's checks and the session each split and classified the same text: at least eight passes for a `SELECT`, and more for each use of stored SQL. Six functions removed the quotes of a name, and only one handled a doubled quote.

## Options

- **A parsed tree beside the requests.** It needs offsets into text that another field owns, a new argument in every consumer, and a second tree for stored SQL. Not built.
- **The text keeps its own parse.** `SqlText` is a shared string that tokenizes itself on first use. Every holder of a request, or of stored SQL, gets that result, and clones are cheap. Chosen.

A text keeps no more parsed statements than fit in its own length, so a script of `;`-separated letters cannot multiply its memory. Two passes remain: a server that forwards a request and the one that runs it each make one, and so does the rewrite of double-quoted result columns for third-party clients.

The new lexer was compared with the old on 3 million random strings. They differed only on invalid SQL with a doubled or an unclosed quote.

## Figures

`cargo run --release -p pagefill-sql --example request_cost` gives the thread's CPU time from the JSON request to the JSON results, on a database in memory. Each is the best of 15 rounds. The ranges are of alternating runs on a machine under heavy load, two for the last column.

| Microseconds | Before | Parsed once | Also without `serde`'s buffers |
|---|---|---|---|
| Point read | 7.5 to 8.4 | 4.9 | 5.9 to 6.3 |
| Point read with quoted names | 14.3 to 17.5 | 10.3 | 8.6 to 9.8 |
| 100 rows | 93 to 124 | 123 | 103 to 117 |
| Batch of 100 writes by `sql_id` | 429 to 466 | 350 | 240 to 245 |
| Script of 1,000 writes | 1,800 to 2,720 | 1,560 | 1,570 |

The middle column is one run, and the noise exceeds the second change's effect on small requests. `serde` copies a tagged enum or a flattened struct into a tree at each level, which was two thirds of a batch's decoding. What remains for a large result is building `Value`s and escaping their constant keys; writing JSON straight from SQLite's row would remove both.
